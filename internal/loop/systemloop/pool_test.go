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
	newLoop := runtime.NewPool("test")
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
	newLoop, nextIndexes := runtime.NewPool("test"), make([]int, 8)
	var finished sync.WaitGroup
	for loopIndex := range nextIndexes {
		l := newLoop("")
		finished.Add(1)
		finished.Go(func() {
			for index := range 2 * taskCount {
				l.Post(func() {
					if nextIndexes[loopIndex] == index {
						nextIndexes[loopIndex]++
					}
					if index == taskCount-1 {
						l.Stop()
						finished.Done()
					}
				})
			}
		})
	}
	finished.Wait()
	runtime.Stop()
	for _, nextIndex := range nextIndexes {
		require.Equal(t, taskCount, nextIndex)
	}
}
