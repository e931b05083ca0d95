package health

import (
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/probe"
)

// The raft loop sends heartbeats even while the apply loop is blocked, for example
// in a read of a stuck disk. Proposals come from the apply loop, so no unapplied
// entry need show that: the raft loop sends it a task and counts ticks.
//
// A loop that keeps finishing entries only has a backlog. That load would follow the leadership, so it causes no handover.

const (
	// applyProbeIntervalTicks separates two probes of the apply loop.
	applyProbeIntervalTicks = LeaseTicks
	// applyStallTicks without an answer are a stall. As many without a finished entry make the replica unhealthy.
	applyStallTicks = 2 * LeaseTicks
	// applyLateTicks without an answer make it decline a transfer. Probes are not aligned across
	// machines, so this must precede by a whole interval the stall of a leader that began at the same time.
	applyLateTicks = applyStallTicks - applyProbeIntervalTicks - ResponsiveTicks
)

var stepApplyStall = probe.NewStep("replica.apply_loop_stalled")

// applyProbe is the last task that the raft loop has sent to the apply loop to see it run.
type applyProbe struct {
	sendTick  int
	isPending bool
	// waitedTicks is how long the pending task has waited, for other goroutines.
	waitedTicks atomic.Int64
	// blockedTicks counts those of the ticks in which the loop has finished no entry, as hasProgress shows.
	blockedTicks int
	hasProgress  atomic.Bool
}

// CheckApplyLoop runs at each tick. If isProbeDue, the caller posts a task to the apply
// loop that leads to ObserveApplyProbe. hasStalled is true once for each stall.
func (m *Monitor) CheckApplyLoop() (isProbeDue, hasStalled bool) {
	p := &m.applyProbe
	if hasProgress := p.hasProgress.Swap(false); p.isPending && !hasProgress {
		p.blockedTicks++
		if hasStalled = p.blockedTicks == applyStallTicks; hasStalled {
			stepApplyStall.Record()
		}
	}
	if isProbeDue = !p.isPending && m.tickCount-p.sendTick >= applyProbeIntervalTicks; isProbeDue {
		p.sendTick, p.isPending = m.tickCount, true
	}
	p.waitedTicks.Store(int64(m.countWaitedTicks()))
	return isProbeDue, hasStalled
}

// ObserveApplyProgress notes that the apply loop has finished an entry. It is safe for concurrent use.
func (m *Monitor) ObserveApplyProgress() { m.applyProbe.hasProgress.Store(true) }

// ObserveApplyProbe notes that the apply loop has run the task.
func (m *Monitor) ObserveApplyProbe() { m.applyProbe.isPending, m.applyProbe.blockedTicks = false, 0 }

func (m *Monitor) countWaitedTicks() int {
	if !m.applyProbe.isPending {
		return 0
	}
	return m.tickCount - m.applyProbe.sendTick
}

// isApplyBlocked reports whether the apply loop has made no progress for so long that a leader hands over.
func (m *Monitor) isApplyBlocked() bool { return m.applyProbe.blockedTicks >= applyStallTicks }

// IsApplyStalled reports whether a task has waited that long for the apply loop, with or without progress.
func (m *Monitor) IsApplyStalled() bool { return m.countWaitedTicks() >= applyStallTicks }

// IsApplyLate reports whether it has waited for so long that a follower declines a transfer.
func (m *Monitor) IsApplyLate() bool { return m.countWaitedTicks() >= applyLateTicks }

// GetApplyDelay returns how long the pending task had waited at the last tick. It is safe for concurrent use.
func (m *Monitor) GetApplyDelay() time.Duration {
	return time.Duration(m.applyProbe.waitedTicks.Load()) * TickPeriod
}
