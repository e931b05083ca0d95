// Package effects connects a leader to its executor. It lets intents leave, and
// acknowledges operators' decisions, only once their entries are released and stable.
package effects

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/partition/archiving"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/paymenthold"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// Config holds the dependencies of a Driver.
type Config struct {
	*view.Replica
	// Released is the result of GetReleased during the driver's term.
	Released  *core.Summary
	Archiving *archiving.Driver
	Holds     *paymenthold.Holds
	// Propose and ProposeDeferred queue an item for the log. No client waits for a deferred one.
	Propose, ProposeDeferred func(*corepb.Item)
	// CheckCongestion implements executor.Outbox.IsCongested.
	CheckCongestion func() bool
	// The rest is described in partition.Config.
	Frontier    *checkpoint.Frontier
	GetLeader   func(group.ID) group.NodeID
	NewExecutor func(loop.Loop, executor.Outbox) *executor.Executor
}

// Driver implements executor.Outbox for one term of leadership.
type Driver struct {
	Config
	// executor is nil while the partition is halted.
	executor         *executor.Executor
	releasedOutboxes []*wire.OutboxState
	releaseWaiters   []releaseWaiter
	stability        stabilityState
	decisions        map[decisionKey]*committedDecision
	// escalations has the admitted ones whose entries have not been released.
	escalations map[paymentKey]*request.Request
	// holdReleaseIndex is the entry with which the last payment hold of this term has ended, or 0.
	holdReleaseIndex uint64
	// takeoverTime is the start of the term, or the last time at which it has replaced an executor that could send.
	takeoverTime time.Duration
	// nextCancellationIndex follows the FirstIndex of the last corepb.JobCancellations that this term has proposed.
	nextCancellationIndex uint64
}

// NewDriver takes the outboxes and the holds of the committed state with which a term begins, and starts the executor.
func NewDriver(config Config, outboxes []*wire.OutboxState, holds []*wire.PaymentHold) *Driver {
	d := &Driver{Config: config, releasedOutboxes: outboxes, decisions: map[decisionKey]*committedDecision{}, takeoverTime: config.Loop.GetElapsed()}
	d.escalations = map[paymentKey]*request.Request{}
	d.stability = stabilityState{sampler: checkpoint.NewSampler(d.Frontier), tick: view.TickTimer{Loop: d.Loop, Task: d.advanceStability}}
	d.Holds.Replace(holds)
	d.Loop.Post(d.logJobCancellations)
	if !d.GetMachine().GetChannels().IsHalted() {
		d.executor = d.NewExecutor(d.Loop, d)
	}
	return d
}

func (d *Driver) isStopped() bool { return d.GetReleased() != d.Released }

// EndTerm fails the waits for stability, and stops the executor.
func (d *Driver) EndTerm() {
	d.stopSampling()
	d.StopExecutor()
}

// RecordRelease follows each change of Released. outboxes is nil if the entry has changed none.
func (d *Driver) RecordRelease(outboxes []*wire.OutboxState, holds []*wire.PaymentHold) {
	if outboxes != nil {
		d.releasedOutboxes = outboxes
	}
	d.sampleRelease()
	d.updatePaymentHolds(holds)
	d.wakeReleaseWaiters()
	d.logJobCancellations()
	if d.executor != nil {
		d.executor.Notify()
	}
}

func (d *Driver) logJobCancellations() {
	if d.isStopped() {
		return
	}
	if unlogged := d.GetMachine().GetSends().FindUnloggedCancellations(d.nextCancellationIndex); unlogged != nil {
		d.nextCancellationIndex = unlogged.FirstIndex + 1
		d.Propose(&corepb.Item{Operation: &corepb.Item_JobCancellations{JobCancellations: unlogged}})
	}
}

// RefuseOperation reports whether it has answered r, because r is an operation that the leader must not log.
func (d *Driver) RefuseOperation(r *request.Request) bool {
	return d.refuseEvent(r) || d.Holds.AdmitWithoutEntry(r) || d.Holds.RefuseForMatching(r) || d.refuseUnconfiguredGateway(r)
}

// AddToStatus adds what only the leader knows: the frontier, the state of the holds, and the last failed call of each gateway.
func (d *Driver) AddToStatus(status *wire.PartitionStatus) {
	d.addFrontierToStatus(status)
	d.Holds.CompleteHolds(status.Outboxes, d.GetStableOutbox)
	if d.executor == nil {
		return
	}
	for _, outbox := range status.Outboxes {
		if last := d.executor.GetLastError(outbox.Gateway); last.Text != "" {
			status.GatewayErrors = append(status.GatewayErrors, &wire.GatewayError{Gateway: outbox.Gateway, UnixNanos: last.UnixNanos, Text: last.Text})
		}
	}
}
