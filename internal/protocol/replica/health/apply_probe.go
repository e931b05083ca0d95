package health

import (
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/probe"
)

// The raft loop sends heartbeats even while the apply loop is blocked, for example
// in a read of a stuck disk. Proposals come from the apply loop, so no unapplied
// entry need show that: the raft loop sends it a task and counts ticks.

const (
	// applyProbeIntervalTicks separates two probes of the apply loop.
	applyProbeIntervalTicks = LeaseTicks
	// applyStallTicks without an answer make the replica unhealthy.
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
}

// CheckApplyLoop runs at each tick. If isProbeDue, the caller posts a task to the apply
// loop that leads to ObserveApplyProbe. hasStalled is true once for each stall.
func (m *Monitor) CheckApplyLoop() (isProbeDue, hasStalled bool) {
	p := &m.applyProbe
	if isProbeDue = !p.isPending && m.tickCount-p.sendTick >= applyProbeIntervalTicks; isProbeDue {
		p.sendTick, p.isPending = m.tickCount, true
	}
	waitedTicks := m.countWaitedTicks()
	p.waitedTicks.Store(int64(waitedTicks))
	if hasStalled = waitedTicks == applyStallTicks; hasStalled {
		stepApplyStall.Record()
	}
	return isProbeDue, hasStalled
}

// ObserveApplyProbe notes that the apply loop has run the task.
func (m *Monitor) ObserveApplyProbe() { m.applyProbe.isPending = false }

func (m *Monitor) countWaitedTicks() int {
	if !m.applyProbe.isPending {
		return 0
	}
	return m.tickCount - m.applyProbe.sendTick
}

// IsApplyStalled reports whether the apply loop has been blocked for so long that a leader hands over.
func (m *Monitor) IsApplyStalled() bool { return m.countWaitedTicks() >= applyStallTicks }

// IsApplyLate reports whether it has been blocked for so long that a follower declines a transfer.
func (m *Monitor) IsApplyLate() bool { return m.countWaitedTicks() >= applyLateTicks }

// GetApplyDelay returns how long the pending task had waited at the last tick. It is safe for concurrent use.
func (m *Monitor) GetApplyDelay() time.Duration {
	return time.Duration(m.applyProbe.waitedTicks.Load()) * TickPeriod
}
