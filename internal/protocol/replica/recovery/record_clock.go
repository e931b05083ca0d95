package recovery

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

// recordClock stamps restart records. A wrong wall clock would expire a recent record, or
// prolong an old one, so it continues the last trusted time with the loop's monotonic clock.
type recordClock struct {
	loop             loop.Loop
	readTrustedClock func() (unixNanos int64, isTrusted bool)
	// startUnixNanos is the trusted time at which the loop's elapsed time was zero, or 0 if unknown.
	startUnixNanos int64
}

// observeTrustedTime ignores 0. A peer's delayed reading only makes later records look older.
func (c *recordClock) observeTrustedTime(unixNanos int64) {
	if unixNanos != 0 {
		c.startUnixNanos = unixNanos - int64(c.loop.GetElapsed())
	}
}

// getUnixNanos returns the wall clock, and false, if this process has seen no trusted time.
func (c *recordClock) getUnixNanos() (unixNanos int64, isTrusted bool) {
	if unixNanos, isTrusted = c.readTrustedClock(); isTrusted {
		c.observeTrustedTime(unixNanos)
		return unixNanos, true
	}
	if c.startUnixNanos == 0 {
		return c.loop.GetUnixNanos(), false
	}
	return c.startUnixNanos + int64(c.loop.GetElapsed()), true
}

// isOutdated reports whether a record's time is a recordRefreshPeriod or more from the present, in either direction.
func (c *recordClock) isOutdated(recordUnixNanos int64) bool {
	unixNanos, _ := c.getUnixNanos()
	return time.Duration(unixNanos-recordUnixNanos).Abs() >= recordRefreshPeriod
}

// EstimateTrustedTime returns the time for a joining replica's records, or 0 if this process has seen no trusted time.
func (r *Recovery) EstimateTrustedTime() int64 {
	if unixNanos, isTrusted := r.clock.getUnixNanos(); isTrusted {
		return unixNanos
	}
	return 0
}
