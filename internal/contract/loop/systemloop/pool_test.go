package systemloop

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedTasksDoNotStopTheOtherLoopsOfTheirPool(*testing.T) {
	const loopCount = 20
	runtime := New()
	defer runtime.Stop()
	newLoop := runtime.NewSharedLoop
	var started sync.WaitGroup
	started.Add(loopCount)
	for range loopCount {
		newLoop("").Post(func() {
			started.Done()
			started.Wait()
		})
	}
	started.Wait()
}

func TestPooledLoopsRunTheirTasksInOrderUntilStopped(t *testing.T) {
	const taskCount = 5000
	runtime := New()
	newLoop, nextIndexes := runtime.NewSharedLoop, make([]int, 8)
	var finished sync.WaitGroup
	for loopIndex := range nextIndexes {
		l := newLoop("")
		finished.Add(1)
		finished.Go(func() {
			for index := range 2 * taskCount {
				task := func() {
					if nextIndexes[loopIndex] == index {
						nextIndexes[loopIndex]++
					}
					if index == taskCount-1 {
						l.Stop()
						finished.Done()
					}
				}
				if index%3 == 0 {
					runtime.RunInline(func() { l.Post(task) })
				} else {
					l.Post(task)
				}
			}
		})
	}
	finished.Wait()
	runtime.Stop()
	for _, nextIndex := range nextIndexes {
		require.Equal(t, taskCount, nextIndex)
	}
}

func TestCallerRunsAnIdlePoolItself(t *testing.T) {
	runtime := New()
	defer runtime.Stop()
	shared, finished := runtime.NewSharedLoop(""), make(chan struct{})
	// A caller that is descheduled for maxQueueDelay gets a worker, so one of several tries must suffice.
	for range 100 {
		runtime.RunInline(func() { shared.Post(func() { close(finished) }) })
		runtime.shared.mutex.Lock()
		hasWorker := runtime.shared.activeWorkerCount+len(runtime.shared.idleWorkers) > 0
		runtime.shared.mutex.Unlock()
		if <-finished; !hasWorker {
			return
		}
		runtime = New()
		defer runtime.Stop()
		shared, finished = runtime.NewSharedLoop(""), make(chan struct{})
	}
	require.Fail(t, "each RunInline woke a worker")
}
