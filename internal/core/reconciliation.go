package core

// An outbox is under reconciliation from a cold start until an operator ends it. From protocol 3 the end applies only
// to later work. Intents that were emitted before it stay under reconciliation, and so do those that follow
// from work that was due or ran during the reconciliation (cause_period.go).

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

// maxEndedReconciliationCount bounds OutboxState.EndedReconciliations. Beyond it, the two oldest are merged.
const maxEndedReconciliationCount = 4

func (o *OutboxTable) endReconciliation(gateway string) {
	outbox := o.changeOutbox(gateway)
	since := outbox.ReconcileSinceUnixNanos
	if outbox.ReconcileSinceUnixNanos = 0; since == 0 || !version.CausePeriods.AppliesAt(o.metadata.Version) {
		return
	}
	outbox.EndedReconciliations = append(outbox.EndedReconciliations, &wire.EndedReconciliation{
		SinceUnixNanos: since, EndUnixNanos: o.metadata.LogUnixNanos, LastSequence: outbox.LastSequence,
	})
	if ended := outbox.EndedReconciliations; len(ended) > maxEndedReconciliationCount {
		ended[1].SinceUnixNanos = min(ended[0].SinceUnixNanos, ended[1].SinceUnixNanos)
		outbox.EndedReconciliations = slices.Delete(ended, 0, 1)
	}
}

// limitReconciliation lets the outboxes of gateways other than knownGateways start without one. Empty means unknown.
func (o *OutboxTable) limitReconciliation(knownGateways []string) {
	if len(knownGateways) == 0 || o.metadata.ReconcileSinceUnixNanos == 0 {
		return
	}
	for _, gateway := range knownGateways {
		o.changeOutbox(gateway) // Its first intent may have been lost.
	}
	o.metadata.ReconcileSinceUnixNanos = 0
}
