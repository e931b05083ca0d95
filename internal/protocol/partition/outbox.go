package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

// GetConfirmedTreeSize implements executor.Outbox.
func (l *leader) GetConfirmedTreeSize() uint64 { return l.released.TreeSize }

// ListOutboxes implements executor.Outbox.
func (l *leader) ListOutboxes() []*wire.OutboxState { return l.omitHeld(l.releasedOutboxes) }

func (l *leader) findOutbox(gateway string) *wire.OutboxState {
	for _, outbox := range l.releasedOutboxes {
		if outbox.Gateway == gateway {
			return outbox
		}
	}
	return nil
}

// ScanPendingIntents implements executor.Outbox. It stops before the intents of entries that are not released.
func (l *leader) ScanPendingIntents(gateway string, firstSequence uint64, visit func(*wire.Intent) bool) {
	lastSequence := l.findOutbox(gateway).GetLastSequence()
	l.machine.GetOutboxes().ScanIntents(gateway, true, firstSequence, func(intent *wire.Intent) bool {
		l.machine.GetLostHistory().ApplyMarks(intent)
		return intent.Sequence <= lastSequence && l.machine.Err() == nil && visit(intent)
	})
}

// EncodePayload implements executor.Outbox.
func (l *leader) EncodePayload(intent *wire.Intent) ([]byte, error) {
	return l.machine.GetOutboxes().EncodePayload(intent)
}

// ProposeResults implements executor.Outbox.
func (l *leader) ProposeResults(results []*wire.EffectResult) {
	for len(results) > 0 && version.ResultBatches.AppliesAt(l.machine.GetProtocolVersion()) {
		encoded, resultCount := wire.EncodeResultBatch(results)
		l.addDeferrableItem(&corepb.Item{Operation: &corepb.Item_EffectResults{EffectResults: encoded}})
		results = results[resultCount:]
	}
	for _, result := range results {
		l.convertToLegacyResult(result)
		l.addDeferrableItem(&corepb.Item{Operation: &corepb.Item_EffectResult{EffectResult: result}})
	}
}

// GetReservedSequence implements executor.Outbox.
func (l *leader) GetReservedSequence(gateway string) uint64 {
	return l.findOutbox(gateway).GetReservedSequence()
}

// HasKeyScopes implements executor.Outbox.
func (l *leader) HasKeyScopes() bool { return l.machine.GetOutboxes().HasKeyScopes() }

// ProposeScopeChange implements executor.Outbox.
func (l *leader) ProposeScopeChange(change *wire.ScopeChange) {
	l.addInternalItem(&corepb.Item{Operation: &corepb.Item_ScopeChange{ScopeChange: change}})
}

// ProposeReservation implements executor.Outbox. One that reaches beyond the
// newest intent drains no backlog, so it waits for the entry of a request.
func (l *leader) ProposeReservation(gateway string, sequence uint64) {
	reservation := &corepb.Reservation{Gateway: gateway, Sequence: sequence}
	item := &corepb.Item{Operation: &corepb.Item_Reservation{Reservation: reservation}}
	if sequence > l.findOutbox(gateway).GetLastSequence() {
		l.addDeferrableItem(item)
	} else {
		l.addInternalItem(item)
	}
}

// releaseWaiter is a ConfirmLeadership call that waits for the release of the entry at index.
type releaseWaiter struct {
	index uint64
	done  func(isConfirmed bool)
}

// ConfirmLeadership implements executor.Outbox.
func (l *leader) ConfirmLeadership(done func(isConfirmed bool)) {
	l.config.Replica.ConfirmRead(func(isConfirmed bool) {
		if !isConfirmed || l.isStopped() {
			done(false)
			return
		}
		l.releaseWaiters = append(l.releaseWaiters, releaseWaiter{l.outputs.getExecutedIndex(), done})
		l.wakeReleaseWaiters()
	})
}

func (l *leader) wakeReleaseWaiters() {
	for len(l.releaseWaiters) > 0 && l.releaseWaiters[0].index <= l.released.Position.Index {
		waiter := l.releaseWaiters[0]
		l.releaseWaiters = l.releaseWaiters[1:]
		waiter.done(true)
	}
}
