package systemloop

import (
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

// timerQueue posts the delayed tasks of all loops from one system timer. The partitions of
// a node align their timers, and time.AfterFunc would start a goroutine for each of them.
type timerQueue struct {
	clock loop.Clock

	mutex sync.Mutex
	// heap is a binary min-heap by dueTime. container/heap would allocate for each element.
	heap []delayedTask
	// timer is due no later than heap[0]. It is nil before the first task.
	timer *time.Timer
}

type delayedTask struct {
	dueTime time.Duration
	loop    *pooledLoop
	task    func()
}

func (q *timerQueue) addTask(delay time.Duration, l *pooledLoop, task func()) {
	const maxDelay = 100 * 365 * 24 * time.Hour // Keeps dueTime from overflowing.
	added := delayedTask{dueTime: q.clock.GetElapsed() + min(delay, maxDelay), loop: l, task: task}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := len(q.heap)
	for q.heap = append(q.heap, added); index > 0 && added.dueTime < q.heap[(index-1)/2].dueTime; {
		q.heap[index], index = q.heap[(index-1)/2], (index-1)/2
	}
	if q.heap[index] = added; q.timer == nil {
		q.timer = time.AfterFunc(delay, q.postDueTasks)
	} else if index == 0 {
		q.timer.Reset(delay)
	}
}

func (q *timerQueue) postDueTasks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.heap) > 0 {
		if delay := q.heap[0].dueTime - q.clock.GetElapsed(); delay > 0 {
			q.timer.Reset(delay)
			return
		}
		q.heap[0].loop.Post(q.heap[0].task)
		q.removeFirst()
	}
}

func (q *timerQueue) removeFirst() {
	lastIndex := len(q.heap) - 1
	moved, index := q.heap[lastIndex], 0
	for child := 1; child < lastIndex; child = 2*index + 1 {
		if child+1 < lastIndex && q.heap[child+1].dueTime < q.heap[child].dueTime {
			child++
		}
		if moved.dueTime <= q.heap[child].dueTime {
			break
		}
		q.heap[index], index = q.heap[child], child
	}
	q.heap[index] = moved
	q.heap[lastIndex], q.heap = delayedTask{}, q.heap[:lastIndex]
}
