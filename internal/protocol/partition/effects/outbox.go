package effects

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// GetConfirmedTreeSize implements executor.Outbox.
func (d *Driver) GetConfirmedTreeSize() uint64 { return d.Released.TreeSize }

// ListOutboxes implements executor.Outbox.
func (d *Driver) ListOutboxes() []*wire.OutboxState { return d.releasedOutboxes }

func (d *Driver) findOutbox(gateway string) *wire.OutboxState {
	for _, outbox := range d.releasedOutboxes {
		if outbox.Gateway == gateway {
			return outbox
		}
	}
	return nil
}

// ScanPendingIntents implements executor.Outbox. It stops before the intents of entries that are not released.
func (d *Driver) ScanPendingIntents(gateway string, firstSequence uint64, visit func(*wire.Intent) bool) {
	lastSequence := d.findOutbox(gateway).GetLastSequence()
	d.GetMachine().GetOutboxes().ScanPendingInPlace(gateway, firstSequence, func(intent *wire.Intent) bool {
		d.GetMachine().GetLostHistory().ApplyMarks(intent)
		return intent.Sequence <= lastSequence && d.GetMachine().Err() == nil && visit(intent)
	})
}

// EncodePayload implements executor.Outbox.
func (d *Driver) EncodePayload(intent *wire.Intent) ([]byte, error) {
	return d.GetMachine().GetOutboxes().EncodePayload(intent)
}

// ProposeResults implements executor.Outbox.
func (d *Driver) ProposeResults(results []*wire.EffectResult) {
	for len(results) > 0 {
		encoded, resultCount := wire.EncodeResultBatch(results)
		d.ProposeDeferred(&corepb.Item{Operation: &corepb.Item_EffectResults{EffectResults: encoded}})
		results = results[resultCount:]
	}
}

// GetReservedSequence implements executor.Outbox.
func (d *Driver) GetReservedSequence(gateway string) uint64 {
	return d.findOutbox(gateway).GetReservedSequence()
}

// ProposeScopeChange implements executor.Outbox.
func (d *Driver) ProposeScopeChange(change *wire.ScopeChange) {
	d.Propose(&corepb.Item{Operation: &corepb.Item_ScopeChange{ScopeChange: change}})
}

// ProposeReservation implements executor.Outbox. One that reaches beyond the
// newest intent drains no backlog, so it waits for the entry of a request.
func (d *Driver) ProposeReservation(gateway string, sequence uint64) {
	reservation := &corepb.Reservation{Gateway: gateway, Sequence: sequence}
	item := &corepb.Item{Operation: &corepb.Item_Reservation{Reservation: reservation}}
	if sequence > d.findOutbox(gateway).GetLastSequence() {
		d.ProposeDeferred(item)
	} else {
		d.Propose(item)
	}
}

// IsCongested implements executor.Outbox.
func (d *Driver) IsCongested() bool { return d.CheckCongestion() }

// releaseWaiter is a ConfirmLeadership call that waits for the release of the entry at index.
type releaseWaiter struct {
	index uint64
	done  func(isConfirmed bool)
}

// ConfirmLeadership implements executor.Outbox.
func (d *Driver) ConfirmLeadership(done func(isConfirmed bool)) {
	d.Group.ConfirmRead(func(isConfirmed bool) {
		if !isConfirmed || d.isStopped() {
			done(false)
			return
		}
		d.releaseWaiters = append(d.releaseWaiters, releaseWaiter{d.GetExecutedIndex(), done})
		d.wakeReleaseWaiters()
	})
}

func (d *Driver) wakeReleaseWaiters() {
	for len(d.releaseWaiters) > 0 && d.releaseWaiters[0].index <= d.Released.Position.Index {
		waiter := d.releaseWaiters[0]
		d.releaseWaiters = d.releaseWaiters[1:]
		waiter.done(true)
	}
}
