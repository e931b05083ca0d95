package systemloop

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

func runOnFakeClock(t *testing.T, test func(t *testing.T, runtime *Runtime)) {
	synctest.Test(t, func(t *testing.T) {
		runtime := New()
		defer runtime.Stop()
		time.Sleep(time.Second)
		test(t, runtime)
	})
}

// measureDelay returns the time from a post to l until the task runs.
func measureDelay(l loop.Loop) time.Duration {
	postTime, runTimes := l.GetElapsed(), make(chan time.Duration)
	l.Post(func() { runTimes <- l.GetElapsed() })
	return <-runTimes - postTime
}

func TestSlowTasksDelayOtherLoopsByAtMostOneCheck(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, runtime *Runtime) {
		for range 64 {
			runtime.NewPooledLoop("").Post(func() { time.Sleep(time.Second) })
		}
		require.LessOrEqual(t, measureDelay(runtime.NewPooledLoop("")), delayCheckInterval)
		synctest.Wait()
		runtime.RunInline(func() { runtime.NewSharedLoop("").Post(func() {}) })
		require.Zero(t, measureDelay(runtime.NewPooledLoop("")), "the workers are known to be blocked")
		synctest.Wait()
		require.Zero(t, measureDelay(runtime.NewSharedLoop("")))
	})
}

func TestInlineCallerRunsSharedLoopsBesideASlowTaskAndNoPooledLoop(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, runtime *Runtime) {
		startTime, runCount := runtime.GetElapsed(), 0
		for range 2 {
			runtime.RunInline(func() {
				runtime.NewPooledLoop("").Post(func() { time.Sleep(time.Second) })
				runtime.NewSharedLoop("").Post(func() { runCount++ })
			})
			synctest.Wait()
		}
		require.Equal(t, 2, runCount)
		require.Equal(t, startTime, runtime.GetElapsed())
	})
}

func TestLoopsTakeEachStepTogetherOnOneWorker(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, runtime *Runtime) {
		var steps []string
		runtime.RunInline(func() {
			for range 3 {
				runtime.NewPooledLoop("").Post(func() {
					steps = append(steps, "propose")
					runtime.NewSharedLoop("").Post(func() { steps = append(steps, "append") })
				})
			}
		})
		synctest.Wait()
		require.Equal(t, []string{"propose", "propose", "propose", "append", "append", "append"}, steps)
		require.Len(t, runtime.shared.idleWorkers, 1)
	})
}

func TestDelayedTasksRunWhenTheyAreDue(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, runtime *Runtime) {
		l := runtime.NewLoop("")
		l.PostAfter(1<<63-1, func() { t.Error("the longest delay has overflowed") })
		var dueTimes, runTimes []time.Duration
		for range 1000 {
			delay := rand.N(50 * time.Millisecond).Round(time.Millisecond)
			dueTimes = append(dueTimes, l.GetElapsed()+delay)
			l.PostAfter(delay, func() { runTimes = append(runTimes, l.GetElapsed()) })
			time.Sleep(rand.N(time.Millisecond).Round(time.Millisecond))
		}
		time.Sleep(time.Second)
		synctest.Wait()
		slices.Sort(dueTimes)
		require.Equal(t, dueTimes, runTimes)
	})
}

func TestFlushLoopFollowsTheLoopsThatWereReady(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, runtime *Runtime) {
		var steps []string
		flushLoop := runtime.NewFlushLoop("")
		runtime.RunInline(func() {
			runtime.NewPooledLoop("").Post(func() { steps = append(steps, "execute") })
			flushLoop.Post(func() { steps = append(steps, "flush") })
			runtime.NewSharedLoop("").Post(func() { steps = append(steps, "append") })
		})
		synctest.Wait()
		require.Equal(t, []string{"append", "execute", "flush"}, steps)
		runtime.RunInline(func() { flushLoop.Post(func() { steps = nil }) })
		require.Empty(t, steps, "the caller runs a flush that nothing precedes")
	})
}

func TestBackgroundTasksYieldUntilTheirLoopHasAForegroundTask(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, runtime *Runtime) {
		var steps []string
		newTask := func(name string) func() { return func() { steps = append(steps, name) } }
		yielding, promoted := runtime.NewPooledLoop(""), runtime.NewPooledLoop("")
		runtime.RunInline(func() {
			yielding.PostBackground(newTask("yielding"))
			promoted.PostBackground(newTask("promoted 1"))
			promoted.Post(newTask("promoted 2"))
			runtime.NewPooledLoop("").Post(newTask("foreground"))
		})
		synctest.Wait()
		require.Equal(t, []string{"promoted 1", "promoted 2", "foreground", "yielding"}, steps)
		yielding.PostBackground(func() { time.Sleep(time.Second) })
		synctest.Wait()
		require.Zero(t, measureDelay(promoted), "a background turn counts as no worker")
	})
}

func TestBusyLoopsDoNotStarveBackgroundTasks(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, runtime *Runtime) {
		for range 4 {
			busy := runtime.NewPooledLoop("")
			var repeat func()
			repeat = func() {
				time.Sleep(maxQueueDelay / 10)
				busy.Post(repeat)
			}
			busy.Post(repeat)
		}
		postTime, runTimes := runtime.GetElapsed(), make(chan time.Duration)
		runtime.NewPooledLoop("").PostBackground(func() { runTimes <- runtime.GetElapsed() })
		require.LessOrEqual(t, <-runTimes-postTime, maxBackgroundDelay+maxQueueDelay)
	})
}

func TestAlignedRuntimeRunsEveryDelayedTaskAndNoneEarly(t *testing.T) {
	runtime := NewAligned(time.Second)
	defer runtime.Stop()
	l, earliness := runtime.NewLoop(""), make(chan time.Duration, 1)
	for range 500 {
		delay := rand.N(200 * time.Microsecond)
		dueTime := l.GetElapsed() + delay
		l.PostAfter(delay, func() { earliness <- dueTime - l.GetElapsed() })
		require.LessOrEqual(t, <-earliness, time.Duration(0))
	}
}
