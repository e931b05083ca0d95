package core

// What lost history did with a key can matter at any later time: the intent may be pending again, or a resubmitted
// command may emit it after a chain of timers of any length. From protocol 3, matching therefore leaves a permanent
// mark for each such key, and the leader reads the marks of an intent before it sends it.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
)

const unknownResolutionReason = "lost history may have settled it: the archive has no record of that period, " +
	"or another gateway's held intents were declined"

var reviewReasonByMark = map[wire.IntentMarkKind]string{
	wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED:     "an operator has resolved it in lost history; repeat that decision",
	wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT: "a lost payment under another key or gateway paid for the same; see 'quorate effects lost --all'",
}

func (g gatewayMatching) markIntents(step *wire.IntentMarkList) Result {
	o := g.operations
	if o.metadata.Version < version.Third {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	state := g.changeState()
	if state.Marks == nil {
		state.Marks = &wire.IntentMarkState{}
	}
	marks := state.Marks
	marks.LastSequence = o.outboxes.findOutbox(g.gateway).LastSequence
	if step.UnknownUntilUnixNanos != 0 {
		// A hold that spans several cold starts begins at the first loss, but the last one may have settled
		// any intent that precedes it.
		coldStartUnixNanos := min(getFenceBase(o.metadata), o.metadata.LogUnixNanos)
		marks.UnknownUntilUnixNanos = max(marks.UnknownUntilUnixNanos, step.UnknownUntilUnixNanos, coldStartUnixNanos)
	}
	for _, subject := range step.Subjects {
		if !slices.ContainsFunc(marks.Subjects, subject.IsEqual) {
			_ = extendList(&marks.Subjects).UnmarshalVT(wire.Marshal(subject)) // Its strings may alias the log entry.
		}
	}
	for _, mark := range step.Marks {
		stored := o.outboxes.readMark(g.gateway, mark.Key)
		stored.Kind = max(stored.Kind, mark.Kind)
		stored.SinceUnixNanos = wire.SelectEarlierStart(stored.SinceUnixNanos, mark.SinceUnixNanos)
		o.store.writeRecord(makePaymentKey(intentMarkPrefix, g.gateway, mark.Key), stored)
	}
	return Result{}
}

// readMark returns an empty mark if key has none.
func (o *OutboxTable) readMark(gateway, key string) *wire.IntentMark {
	mark := &wire.IntentMark{}
	o.store.readRecord(makePaymentKey(intentMarkPrefix, gateway, key), mark)
	return mark
}

// ApplyMarks tells the executor what lost history may have done with a pending intent. Check Err afterwards.
func (o *OutboxTable) ApplyMarks(intent *wire.Intent) {
	outbox := o.findOutbox(intent.Gateway)
	// A released build may have ended a reconciliation while the intent was pending.
	if epochs := o.lineage.epochs; len(epochs) > 1 && intent.CreatedUnixNanos < epochs[len(epochs)-1].UnixNanos &&
		outbox.FindReconciliationStart(intent.Sequence, intent.ReconcileSinceUnixNanos) == 0 {
		intent.ReconcileSinceUnixNanos = intent.CreatedUnixNanos
	}
	marks := outbox.GetMatching().GetMarks()
	if marks == nil || intent.ResendLeafIndex != 0 && intent.Sequence > marks.LastSequence {
		return
	}
	mark := o.readMark(intent.Gateway, intent.Key)
	// Under the lost payment's own key, the gateway recognizes the repeat.
	for _, subject := range marks.Subjects {
		if mark.Kind == wire.IntentMarkKind_INTENT_MARK_KIND_UNSPECIFIED && subject.Effect == intent.Effect {
			if body, err := o.EncodePayload(intent); err == nil && o.modules.getVersion(intent.CodeHash).Manifest.Module == subject.Module {
				mark = o.readMark(intent.Gateway, subject.MakeMarkKey(body))
			}
		}
	}
	intent.ReconcileSinceUnixNanos = wire.SelectEarlierStart(intent.ReconcileSinceUnixNanos, mark.SinceUnixNanos)
	if intent.ReviewReason = reviewReasonByMark[mark.Kind]; intent.CreatedUnixNanos <= marks.UnknownUntilUnixNanos {
		intent.ReviewReason = cmp.Or(intent.ReviewReason, unknownResolutionReason)
	}
}
