// Package yield lets work that no client waits for give its processor to threads that are ready to run.
//
// On busy processors a thread that wakes waits for the end of another's time slice, 3 to 4 ms, and a command wakes
// about a dozen. Background work therefore ends its own slices. A thread of low priority would do
// that too, but can be preempted with a lock, or while a collection waits for it. See journal/engine-tuning.md.
//
// Only speed depends on this package, and it does nothing before Enable, as in a simulation.
package yield

import (
	"sync/atomic"
	"time"
)

const (
	// workSlice is the time between two yields.
	workSlice = 250 * time.Microsecond
	// Work waits for at most maxWaitRatio times as long as it runs, beyond maxWaitCredit, so that it never starves.
	maxWaitRatio  = 2
	maxWaitCredit = 50 * time.Millisecond
	// stepsPerCheck calls of RecordStep share one reading of the clock.
	stepsPerCheck = 128
)

var (
	isEnabled atomic.Bool
	// suspensionCount counts the calls of RunWithoutYields in progress.
	suspensionCount atomic.Int32
	origin          = time.Now()
)

// Enable is for a process that serves clients.
func Enable() { isEnabled.Store(true) }

// RunWithoutYields is for awaited work that does background work itself, or waits for it. No Pacer of the process yields until work returns.
func RunWithoutYields(work func()) {
	suspensionCount.Add(1)
	defer suspensionCount.Add(-1)
	work()
}

// Pacer belongs to one sequence of background work. Its zero value is ready.
type Pacer struct {
	// resumeTime is the end of the last yield, since origin.
	resumeTime time.Duration
	// waitDebt is the time in yields that later work has not yet made up for.
	waitDebt  time.Duration
	stepCount uint32
}

// RecordStep follows a step of up to a few microseconds.
func (p *Pacer) RecordStep() {
	if p.stepCount++; p.stepCount%stepsPerCheck == 0 {
		p.YieldIfDue()
	}
}

// YieldIfDue returns at once if no other thread waits for the processor.
func (p *Pacer) YieldIfDue() {
	if isEnabled.Load() {
		p.yieldIfDue(func() time.Duration { return time.Since(origin) }, yieldProcessor)
	}
}

func (p *Pacer) yieldIfDue(getElapsed func() time.Duration, yield func()) {
	now := getElapsed()
	workTime := now - p.resumeTime
	if workTime < workSlice {
		return
	}
	p.waitDebt, p.resumeTime = max(p.waitDebt-maxWaitRatio*workTime, 0), now
	if p.waitDebt < maxWaitCredit && suspensionCount.Load() == 0 {
		yield()
		p.resumeTime = getElapsed()
		p.waitDebt += p.resumeTime - now
	}
}
