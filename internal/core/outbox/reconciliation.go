package outbox

// An outbox is under reconciliation from a cold start until an operator ends it. From protocol 3 the end applies only
// to later work. Intents that were emitted before it stay under reconciliation, and so do those that follow
// from work that was due or ran during the reconciliation (state.LeafCause).

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// MaxEndedReconciliationCount bounds OutboxState.EndedReconciliations. Beyond it, the two oldest are merged.
const MaxEndedReconciliationCount = 4

// EndReconciliation ends the look-up of new intents, except for those whose causes fall in the reconciliation.
func (o *Table) EndReconciliation(gateway string) {
	outbox := o.ChangeOutbox(gateway)
	since := outbox.ReconcileSinceUnixNanos
	if outbox.ReconcileSinceUnixNanos = 0; since == 0 || !version.CausePeriods.AppliesAt(o.metadata.Version) {
		return
	}
	outbox.EndedReconciliations = append(outbox.EndedReconciliations, &wire.EndedReconciliation{
		SinceUnixNanos: since, EndUnixNanos: o.metadata.LogUnixNanos, LastSequence: outbox.LastSequence,
	})
	if ended := outbox.EndedReconciliations; len(ended) > MaxEndedReconciliationCount {
		ended[1].SinceUnixNanos = min(ended[0].SinceUnixNanos, ended[1].SinceUnixNanos)
		outbox.EndedReconciliations = slices.Delete(ended, 0, 1)
	}
}

// LimitReconciliation lets the outboxes of gateways other than knownGateways start without one. Empty means unknown.
func (o *Table) LimitReconciliation(knownGateways []string) {
	if len(knownGateways) == 0 || o.metadata.ReconcileSinceUnixNanos == 0 {
		return
	}
	for _, gateway := range knownGateways {
		o.ChangeOutbox(gateway) // Its first intent may have been lost.
	}
	o.metadata.ReconcileSinceUnixNanos = 0
}

// RecordCause takes an intent that the last leaf has emitted.
func (o *Table) RecordCause(intent *wire.Intent, cause *state.LeafCause) {
	outbox, now := o.FindOutbox(intent.Gateway), o.metadata.LogUnixNanos
	intent.ReconcileSinceUnixNanos, intent.CausePeriods, intent.Caller, intent.Trace = 0, nil, cause.Caller, cause.Trace
	if len(outbox.GetEndedReconciliations()) > 0 {
		own := &wire.CausePeriod{StartUnixNanos: cause.DueUnixNanos, DurationNanos: now - cause.DueUnixNanos}
		intent.ReconcileSinceUnixNanos = outbox.FindEndedReconciliationStart(append([]*wire.CausePeriod{own}, cause.Inherited...))
	}
	// For a client's other intents, the time of their creation suffices.
	if version.CausePeriods.AppliesAt(o.metadata.Version) && (!cause.IsFromClient || intent.ReconcileSinceUnixNanos != 0) {
		intent.CausePeriods = cause.ListPeriods(now)
	}
}
