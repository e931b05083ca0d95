// Package loop is the only source of concurrency, time and randomness for
// protocol code.
//
// A component is single-threaded: all its methods run as tasks of one Loop, and
// components on different loops communicate by posting tasks. In production a
// Loop runs on goroutines. In the simulator all loops share one seeded event queue,
// so the same code replays deterministically.
package loop

import (
	"math/rand/v2"
	"time"
)

// Clock is safe for concurrent use.
type Clock interface {
	// GetUnixNanos reads the wall clock, which may be wrong and may step.
	GetUnixNanos() int64
	// GetElapsed reads the monotonic clock. Its origin is at or just before the start of the process.
	GetElapsed() time.Duration
}

// Loop runs tasks one at a time, in the order in which they were posted.
type Loop interface {
	Clock
	// Post queues task and never blocks, so callers bound what they post.
	// It is safe for concurrent use.
	Post(task func())
	// PostBackground is Post for a task that no client waits for. While a loop has only such
	// tasks, it yields to the loops that share its threads, for a few milliseconds at most.
	PostBackground(task func())
	// PostAfter queues task once delay has elapsed. It is safe for concurrent use.
	PostAfter(delay time.Duration, task func())
	// GetQueueLength counts the tasks that wait to run. It is safe for concurrent use.
	GetQueueLength() int
	// GetRandom returns a cryptographically strong generator for this loop's tasks only.
	GetRandom() *rand.Rand
	// Stop discards queued and future tasks. A running task finishes.
	Stop()
}

// Runtime creates the loops of one process.
type Runtime interface {
	Clock
	// NewLoop starts a loop; name labels it in profiles and traces.
	NewLoop(name string) Loop
	// NewSharedLoop starts a loop for short tasks. All shared loops take turns on one
	// thread, and a task that blocks delays the others by a few milliseconds.
	NewSharedLoop(name string) Loop
	// NewPooledLoop starts a loop that takes turns with the shared loops, but whose
	// tasks may be long. Other threads then take over, and RunInline never runs them.
	NewPooledLoop(name string) Loop
	// NewFlushLoop starts a shared loop whose turn follows those of all shared and pooled loops that were
	// ready before it, so that one of its tasks can write what all of them have produced.
	NewFlushLoop(name string) Loop
	// RunInline calls post, which must not block. If no thread is running the shared loops, the
	// caller then runs what was posted to them, instead of waking one. It must hold no lock.
	RunInline(post func())
}

// PostEvery runs task on l until l stops. Runs are aligned to multiples of
// period, so that the periodic messages of many loops share network writes.
func PostEvery(l Loop, period time.Duration, task func()) {
	var run func()
	schedule := func() { l.PostAfter(period-l.GetElapsed()%period, run) }
	run = func() {
		task()
		schedule()
	}
	schedule()
}

// NewTrigger returns a function that posts task unless it is already queued.
// Work that arrives before task runs thus forms one batch. Call the function
// only from tasks of l.
func NewTrigger(l Loop, task func()) func() {
	queued := false
	run := func() {
		queued = false
		task()
	}
	return func() {
		if !queued {
			queued = true
			l.Post(run)
		}
	}
}
