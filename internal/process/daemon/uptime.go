package daemon

// Uptime includes suspension, so reading it is a system call, and a node reads it several times for each entry and batch.
// It differs from the runtime's monotonic clock only by suspensions, which also move the wall clock against that clock.
// So the difference is read again whenever the wall clock has moved, and after maxUptimeOffsetAge, since a step could hide a suspension.

import (
	"sync/atomic"
	"time"
)

const (
	maxUptimeOffsetAge = 100 * time.Millisecond
	// maxUptimeError is far below clockguard.MaxStep.
	maxUptimeError = time.Millisecond
)

var systemUptime = newUptimeClock()

// uptimeClock is safe for concurrent use. It never goes back.
type uptimeClock struct {
	// readClocks returns the wall time and a monotonic time.
	readClocks       func() (unixNanos int64, elapsed time.Duration)
	readSystemUptime func() time.Duration
	sample           atomic.Pointer[uptimeSample]
}

// uptimeSample holds the offsets of the other clocks from the monotonic one.
type uptimeSample struct{ expiryTime, wallOffset, uptimeOffset time.Duration }

func newUptimeClock() *uptimeClock {
	start := time.Now()
	return &uptimeClock{readSystemUptime: readUptime, readClocks: func() (int64, time.Duration) {
		now := time.Now()
		return now.UnixNano(), now.Sub(start)
	}}
}

func (c *uptimeClock) getUptime() time.Duration {
	for {
		previous := c.sample.Load()
		unixNanos, elapsed := c.readClocks()
		wallOffset := time.Duration(unixNanos) - elapsed
		if previous != nil && elapsed < previous.expiryTime && (wallOffset-previous.wallOffset).Abs() < maxUptimeError {
			return elapsed + previous.uptimeOffset
		}
		uptime := c.readSystemUptime()
		_, elapsedAfter := c.readClocks()
		// Each offset is a lower bound, and the true one only grows.
		next := &uptimeSample{elapsedAfter + maxUptimeOffsetAge, wallOffset, uptime - elapsedAfter}
		if elapsedAfter-elapsed >= maxUptimeError {
			next.expiryTime = elapsedAfter
		}
		if previous != nil {
			next.uptimeOffset = max(next.uptimeOffset, previous.uptimeOffset)
		}
		if c.sample.CompareAndSwap(previous, next) {
			return elapsedAfter + next.uptimeOffset
		}
	}
}
