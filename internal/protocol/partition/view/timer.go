package view

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

// TickTimer runs a task at the earliest of the times that have been asked for since its last run.
type TickTimer struct {
	Loop loop.Loop
	Task func()
	// dueTime is 0 unless the timer is armed.
	dueTime time.Duration
}

// ArmAtMultiple asks for a run at the next multiple of interval.
func (t *TickTimer) ArmAtMultiple(interval time.Duration) {
	now := t.Loop.GetElapsed()
	dueTime := now - now%interval + interval
	if t.dueTime != 0 && t.dueTime <= dueTime {
		return
	}
	t.dueTime = dueTime
	t.Loop.PostAfter(dueTime-now, func() {
		if t.dueTime == dueTime {
			t.dueTime = 0
			t.Task()
		}
	})
}
