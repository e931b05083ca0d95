package replica

// The raft loop keeps a leader in office while its apply loop is blocked, for
// example in a read of a stuck disk. Proposals come from the apply loop, so no
// unapplied entry need show that: the raft loop sends it a task and counts ticks.

import (
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
)

const (
	// applyProbeIntervalTicks separates two probes of the apply loop.
	applyProbeIntervalTicks = 5
	// applyStallTicks without an answer make the replica unfit to lead.
	applyStallTicks = 10
	// applyLateTicks without an answer make it decline a transfer. Probes are not aligned across
	// machines, so this must precede by a whole interval the stall of a leader that began at the same time.
	applyLateTicks = applyStallTicks - applyProbeIntervalTicks - 2
)

var stepApplyStall = probe.NewStep("replica.apply_loop_stalled")

// applyProbe is the last task that the raft loop has sent to the apply loop to see it run.
type applyProbe struct {
	sendTick  int
	isPending bool
	// waitedTicks is how long the pending task has waited, for other goroutines.
	waitedTicks atomic.Int64
}

// GetApplyDelay returns how long the apply loop has run no new task, within half a second.
func (r *Replica) GetApplyDelay() time.Duration {
	return time.Duration(r.applyProbe.waitedTicks.Load()) * tickPeriod
}

func (r *Replica) isApplyStalled() bool {
	return r.applyProbe.isPending && r.tickCount-r.applyProbe.sendTick >= applyStallTicks
}

func (r *Replica) isApplyLate() bool {
	return r.applyProbe.isPending && r.tickCount-r.applyProbe.sendTick >= applyLateTicks
}

func (r *Replica) checkApplyLoop() {
	switch elapsedTicks := r.tickCount - r.applyProbe.sendTick; {
	case r.applyProbe.isPending && elapsedTicks == applyStallTicks:
		stepApplyStall.Record()
		r.logger.Warn("the apply loop is stalled; this replica declines leadership until it continues")
	case !r.applyProbe.isPending && elapsedTicks >= applyProbeIntervalTicks:
		r.applyProbe.sendTick, r.applyProbe.isPending = r.tickCount, true
		r.config.ApplyLoop.Post(func() { r.post(func() { r.applyProbe.isPending = false }) })
	}
	waitedTicks := 0
	if r.applyProbe.isPending {
		waitedTicks = r.tickCount - r.applyProbe.sendTick
	}
	r.applyProbe.waitedTicks.Store(int64(waitedTicks))
}

// reportStalledStatus lets the node route requests to the new leader while status waits
// for the apply loop. Call it before posting status, whose own report then follows this one.
func (r *Replica) reportStalledStatus(status group.Status) {
	if r.isApplyStalled() && !status.Leading && r.config.OnStatus != nil {
		status.CaughtUp = false
		r.config.OnStatus(status)
	}
}
