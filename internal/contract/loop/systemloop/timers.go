package systemloop

import (
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

// alarmTolerance is how long after a task's time the alarm may be. Tasks that
// are aligned to one instant differ by the time between two readings of the clock.
const alarmTolerance = 20 * time.Microsecond

// timerQueue posts the delayed tasks of all loops from one system timer. The partitions of
// a node align their timers, and time.AfterFunc would start a goroutine for each of them.
type timerQueue struct {
	clock loop.Clock
	// afterExpiry follows each batch of posts.
	afterExpiry func()
	// postMutex guards dueTasks, and keeps the batches in order.
	postMutex sync.Mutex
	dueTasks  []delayedTask

	mutex sync.Mutex
	// heap is a binary min-heap by dueTime. container/heap would allocate for each element.
	heap []delayedTask
	// setAlarm replaces the delay after which postDueTasks runs. alarmTime is that instant, or 0 if it has passed.
	setAlarm  func(delay time.Duration)
	alarmTime time.Duration
}

// delayedTask has no loop if it only causes a call of afterExpiry.
type delayedTask struct {
	dueTime time.Duration
	loop    *pooledLoop
	task    func()
}

// newTimerAlarm returns a setAlarm whose calls must not overlap.
func newTimerAlarm(onExpiry func()) func(time.Duration) {
	var timer *time.Timer
	return func(delay time.Duration) {
		if timer == nil {
			timer = time.AfterFunc(delay, onExpiry)
		} else {
			timer.Reset(delay)
		}
	}
}

func (q *timerQueue) addTask(delay time.Duration, l *pooledLoop, task func()) {
	const maxDelay = 100 * 365 * 24 * time.Hour // Keeps dueTime from overflowing.
	delay = min(max(delay, 0), maxDelay)
	added := delayedTask{dueTime: q.clock.GetElapsed() + delay, loop: l, task: task}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := len(q.heap)
	for q.heap = append(q.heap, added); index > 0 && added.dueTime < q.heap[(index-1)/2].dueTime; {
		q.heap[index], index = q.heap[(index-1)/2], (index-1)/2
	}
	if q.heap[index] = added; q.alarmTime == 0 || added.dueTime+alarmTolerance < q.alarmTime {
		q.alarmTime = added.dueTime
		q.setAlarm(delay)
	}
}

// postDueTasks holds only postMutex while it posts, because a post may add a task.
func (q *timerQueue) postDueTasks() {
	q.postMutex.Lock()
	defer q.postMutex.Unlock()
	q.takeDueTasks()
	for _, due := range q.dueTasks {
		if due.loop != nil {
			due.loop.Post(due.task)
		}
	}
	clear(q.dueTasks)
	q.afterExpiry()
}

func (q *timerQueue) takeDueTasks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.alarmTime, q.dueTasks = 0, q.dueTasks[:0]
	for now := q.clock.GetElapsed(); len(q.heap) > 0; q.removeFirst() {
		if first := q.heap[0]; first.dueTime > now {
			q.alarmTime = first.dueTime
			q.setAlarm(first.dueTime - now)
			return
		}
		q.dueTasks = append(q.dueTasks, q.heap[0])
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
