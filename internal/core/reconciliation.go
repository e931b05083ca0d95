package core

// An outbox is under reconciliation from a cold start until an operator ends it. From protocol 3 the end applies only
// to later work. Intents that were emitted before it stay under reconciliation, and so do those that an overdue send
// or timer, an undecided transaction or the callback of such an intent emits after it.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
)

// maxEndedReconciliationCount bounds OutboxState.EndedReconciliations. Beyond it, the two oldest are merged.
const maxEndedReconciliationCount = 4

func (o *OutboxTable) endReconciliation(gateway string) {
	outbox := o.changeOutbox(gateway)
	since := outbox.ReconcileSinceUnixNanos
	if outbox.ReconcileSinceUnixNanos = 0; since == 0 || o.metadata.Version < version.Third {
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

// getCauseUnixNanos returns the time since which the work of the leaf has been due.
func (input *leafInput) getCauseUnixNanos() int64 {
	switch {
	case input.intent.GetReconcileSinceUnixNanos() != 0:
		return input.intent.ReconcileSinceUnixNanos
	case input.intent != nil:
		return input.intent.CreatedUnixNanos
	case isSent(input.commandID):
		return getIDMillis(input.commandID) * nanosPerMillisecond
	}
	return input.unixNanos
}
