package health

import (
	"time"

	"github.com/nivara-health/quorate/internal/library/probe"
)

// A disk is compared with the quorum's, so that load on all of them is not a fault.

const (
	// slowWriteDelay is the least delay behind the quorum that makes a log write slow.
	slowWriteDelay = 50 * time.Millisecond
	// slowDiskScore is the evidence that marks a disk as slow. A tick with a slow write adds 2, any other subtracts 1.
	slowDiskScore = 8
	// slowDiskTicks is how long a disk stays marked. It doubles each time that it costs leadership.
	slowDiskTicks = 100
)

var stepSlowDisk = probe.NewStep("replica.slow_disk")

type diskState struct {
	score         int
	slowUntilTick int
	backoffShift  int
}

// Write holds the times of a log write that is not yet durable.
type Write struct {
	StartTime time.Duration
	// CommitTime is when a quorum of other disks committed the write's entries, or 0.
	CommitTime time.Duration
}

// isSlow reports whether the write has taken slowWriteDelay more than twice the quorum's time.
func (w Write) isSlow(now time.Duration) bool {
	return w.CommitTime != 0 && now-w.StartTime > slowWriteDelay+2*(w.CommitTime-w.StartTime)
}

// CheckDisk runs at each tick. oldest is the zero Write if none is pending.
func (m *Monitor) CheckDisk(oldest Write, now time.Duration) {
	d := &m.disk
	if !oldest.isSlow(now) {
		d.score = max(d.score-1, 0)
		return
	}
	if d.score = min(d.score+2, slowDiskScore); d.score == slowDiskScore {
		stepSlowDisk.Record()
		d.slowUntilTick = m.tickCount + slowDiskTicks<<d.backoffShift
	}
}

// IsDiskSlow reports whether the disk has recently lagged behind the quorum's.
func (m *Monitor) IsDiskSlow() bool { return m.tickCount < m.disk.slowUntilTick }
