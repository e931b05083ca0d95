package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

func (input *leafInput) getCause() state.LeafCause {
	switch {
	case input.intent != nil:
		return state.LeafCause{DueUnixNanos: input.intent.CreatedUnixNanos, Inherited: input.intent.CausePeriods}
	case state.IsSent(input.commandID):
		dueUnixNanos := state.GetIDMillis(input.commandID) * state.NanosPerMillisecond
		return state.LeafCause{DueUnixNanos: dueUnixNanos, Inherited: input.send.GetCausePeriods()}
	}
	return state.LeafCause{DueUnixNanos: input.unixNanos, IsFromClient: true}
}

// recordCause takes an intent that the last leaf has emitted.
func (o *OutboxTable) recordCause(intent *wire.Intent, cause *state.LeafCause) {
	outbox, now := o.findOutbox(intent.Gateway), o.metadata.LogUnixNanos
	intent.ReconcileSinceUnixNanos, intent.CausePeriods = 0, nil
	if len(outbox.GetEndedReconciliations()) > 0 {
		own := &wire.CausePeriod{StartUnixNanos: cause.DueUnixNanos, DurationNanos: now - cause.DueUnixNanos}
		intent.ReconcileSinceUnixNanos = outbox.FindEndedReconciliationStart(append([]*wire.CausePeriod{own}, cause.Inherited...))
	}
	// For a client's other intents, the time of their creation suffices.
	if version.CausePeriods.AppliesAt(o.metadata.Version) && (!cause.IsFromClient || intent.ReconcileSinceUnixNanos != 0) {
		intent.CausePeriods = cause.ListPeriods(now)
	}
}

// queueNewSend queues a send that follows from the last leaf.
func (q *SendQueue) queueNewSend(send *corepb.Send) {
	if version.CausePeriods.AppliesAt(q.metadata.Version) {
		send.CausePeriods = q.entry.LastLeafCause.ListPeriods(q.metadata.LogUnixNanos)
	}
	q.queueSend(send)
}
