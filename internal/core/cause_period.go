package core

// A resubmitted command repeats lost history through every callback, send and timer that follows from it, on any
// partition and for any gateway. From protocol 3, each of them therefore carries the periods in which its causes were due
// or ran, and the outbox that finally gets an intent compares those with its own ended reconciliations.
//
// Old periods are dropped, or a recurring timer would stay under reconciliation for good. The keys that lost
// history has paid stay under it regardless (intent_marks.go).

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// A cause is kept for at least maxCausePeriodCount further steps, and at least 24 hours.
	maxCausePeriodCount = 5
	// Steps that begin within causePeriodNanos share a period.
	causePeriodNanos = 6 * 3_600_000 * nanosPerMillisecond
)

// leafCause says what has led to a leaf.
type leafCause struct {
	// dueUnixNanos is the time since which the leaf's own work has been due.
	dueUnixNanos int64
	inherited    []*wire.CausePeriod
	isFromClient bool
}

func (input *leafInput) getCause() leafCause {
	switch {
	case input.intent != nil:
		return leafCause{dueUnixNanos: input.intent.CreatedUnixNanos, inherited: input.intent.CausePeriods}
	case isSent(input.commandID):
		dueUnixNanos := getIDMillis(input.commandID) * nanosPerMillisecond
		return leafCause{dueUnixNanos: dueUnixNanos, inherited: input.send.GetCausePeriods()}
	}
	return leafCause{dueUnixNanos: input.unixNanos, isFromClient: true}
}

// listPeriods returns the periods that the leaf's sends and intents carry. Its own work ends at nowUnixNanos.
func (c *leafCause) listPeriods(nowUnixNanos int64) []*wire.CausePeriod {
	periods := make([]*wire.CausePeriod, 0, len(c.inherited)+1)
	for _, period := range c.inherited {
		periods = append(periods, period.CloneVT())
	}
	if len(periods) == 0 || c.dueUnixNanos-periods[len(periods)-1].StartUnixNanos >= causePeriodNanos {
		periods = append(periods, &wire.CausePeriod{StartUnixNanos: c.dueUnixNanos})
	}
	last := periods[len(periods)-1]
	last.DurationNanos = max(last.DurationNanos, nowUnixNanos-last.StartUnixNanos)
	return periods[max(len(periods)-maxCausePeriodCount, 0):]
}

// recordCause takes an intent that the last leaf has emitted.
func (o *OutboxTable) recordCause(intent *wire.Intent, cause *leafCause) {
	outbox, now := o.findOutbox(intent.Gateway), o.metadata.LogUnixNanos
	intent.ReconcileSinceUnixNanos, intent.CausePeriods = 0, nil
	if len(outbox.GetEndedReconciliations()) > 0 {
		own := &wire.CausePeriod{StartUnixNanos: cause.dueUnixNanos, DurationNanos: now - cause.dueUnixNanos}
		intent.ReconcileSinceUnixNanos = outbox.FindEndedReconciliationStart(append([]*wire.CausePeriod{own}, cause.inherited...))
	}
	// For a client's other intents, the time of their creation suffices.
	if version.CausePeriods.AppliesAt(o.metadata.Version) && (!cause.isFromClient || intent.ReconcileSinceUnixNanos != 0) {
		intent.CausePeriods = cause.listPeriods(now)
	}
}

// queueNewSend queues a send that follows from the last leaf.
func (q *SendQueue) queueNewSend(send *corepb.Send) {
	if version.CausePeriods.AppliesAt(q.metadata.Version) {
		send.CausePeriods = q.entry.lastLeafCause.listPeriods(q.metadata.LogUnixNanos)
	}
	q.queueSend(send)
}
