package losthistory

// What lost history did with a key can matter at any later time: the intent may be pending again, or a resubmitted
// command may emit it after a chain of timers of any length. From protocol 3, matching therefore leaves a permanent
// mark for each such key, and the leader reads the marks of an intent before it sends it.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/core/inplace"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/library/version"
)

// MarkIntents applies a step that marks the keys and subjects that lost history has paid or resolved.
func (g Gateway) MarkIntents(step *wire.IntentMarkList) state.Result {
	t := g.table
	if !version.IntentMarks.AppliesAt(t.metadata.Version) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	matching := g.changeState()
	if matching.Marks == nil {
		matching.Marks = &wire.IntentMarkState{}
	}
	marks := matching.Marks
	marks.LastSequence = t.outboxes.FindOutbox(g.Gateway).LastSequence
	if step.UnknownUntilUnixNanos != 0 {
		// A hold that spans several cold starts begins at the first loss, but the last one may have settled
		// any intent that precedes it.
		coldStartUnixNanos := min(state.GetFenceBase(t.metadata), t.metadata.LogUnixNanos)
		marks.UnknownUntilUnixNanos = max(marks.UnknownUntilUnixNanos, step.UnknownUntilUnixNanos, coldStartUnixNanos)
		marks.UnknownSinceUnixNanos = wire.SelectEarlierStart(marks.UnknownSinceUnixNanos, step.UnknownUntilUnixNanos)
	}
	marks.ReplaceableUntilUnixNanos = max(marks.ReplaceableUntilUnixNanos, step.ReplaceableUntilUnixNanos)
	if t.HasManualHolds() {
		g.recordReplacedEffects(step.ReplacedEffects, step.HeldSinceUnixNanos)
	}
	for _, subject := range step.Subjects {
		if !slices.ContainsFunc(marks.Subjects, subject.IsEqual) {
			_ = inplace.ExtendList(&marks.Subjects).UnmarshalVT(wire.Marshal(subject)) // Its strings may alias the log entry.
		}
	}
	for _, mark := range step.Marks {
		t.AddMark(g.Gateway, mark)
	}
	return state.Result{}
}

// AddMark merges mark with the stored one of its key.
func (t *Table) AddMark(gateway string, mark *wire.IntentMark) {
	stored := t.readMark(gateway, mark.Key)
	stored.Kind, stored.IsInStatement = max(stored.Kind, mark.Kind), stored.IsInStatement || mark.IsInStatement
	stored.IsResolved = stored.IsResolved || mark.Kind == wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED
	stored.SinceUnixNanos = wire.SelectEarlierStart(stored.SinceUnixNanos, mark.SinceUnixNanos)
	stored.BodyDigests = slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored.BodyDigests, mark.BodyDigests))))
	t.store.WriteRecord(MakePaymentKey(state.IntentMarkPrefix, gateway, mark.Key), stored)
}

// readMark returns an empty mark if key has none.
func (t *Table) readMark(gateway, key string) *wire.IntentMark {
	mark := &wire.IntentMark{}
	t.store.ReadRecord(MakePaymentKey(state.IntentMarkPrefix, gateway, key), mark)
	return mark
}

// findGatewayMark returns the mark that gateway, whose state is marks, has for the key and the subject of intent, or nil.
func (t *Table) findGatewayMark(intent *wire.Intent, gateway string, marks *wire.IntentMarkState) *wire.IntentMark {
	mark := t.readMark(gateway, intent.Key)
	// Under the lost payment's own key, the gateway recognizes the repeat. It may not know a key that an operator has resolved.
	isKeyPaid := !mark.IsResolved && (mark.Kind == wire.IntentMarkKind_INTENT_MARK_KIND_PAID || mark.SinceUnixNanos != 0)
	for _, subject := range marks.Subjects {
		if !isKeyPaid && subject.Effect == intent.Effect {
			if body, err := t.outboxes.EncodePayload(intent); err == nil && t.modules.GetVersion(intent.CodeHash).Manifest.Module == subject.Module {
				mark.Kind = max(mark.Kind, t.readMark(gateway, subject.MakeMarkKey(body)).Kind)
			}
		}
	}
	if mark.Kind == wire.IntentMarkKind_INTENT_MARK_KIND_UNSPECIFIED {
		return nil
	}
	return mark
}

// findOtherGatewayMark covers an effect that has moved, also to a gateway that was added after the matching. That
// gateway would not recognize a paid key.
// resolved is nil, or the RESOLVED mark of the intent's own gateway. No such mark hides a payment at another.
func (t *Table) findOtherGatewayMark(intent *wire.Intent, resolved *wire.IntentMark) *wire.IntentMark {
	for _, outbox := range t.outboxes.ListOutboxes() {
		marks := outbox.GetMatching().GetMarks()
		if marks == nil || outbox.Gateway == intent.Gateway {
			continue
		}
		if mark := t.findGatewayMark(intent, outbox.Gateway, marks); mark.GetKind() == wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED {
			resolved = cmp.Or(resolved, mark)
		} else if mark != nil {
			mark.SinceUnixNanos = 0
			mark = cmp.Or(resolved, mark)
			mark.Kind = wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT
			return mark
		}
	}
	return resolved
}

// findMark returns the mark of the key or else of the subject of intent, and whether lost history may have
// resolved intent without a record. Both are empty if an operator has resent intent since the last mark.
func (t *Table) findMark(intent *wire.Intent) (mark *wire.IntentMark, isResolutionUnknown bool) {
	marks := t.outboxes.FindOutbox(intent.Gateway).GetMatching().GetMarks()
	if intent.ResendLeafIndex != 0 && intent.Sequence > marks.GetLastSequence() {
		return nil, false
	}
	if marks == nil {
		return t.findOtherGatewayMark(intent, nil), false
	}
	mark = t.findGatewayMark(intent, intent.Gateway, marks)
	if mark == nil || mark.Kind == wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED {
		mark = t.findOtherGatewayMark(intent, mark)
	}
	// Lost history has also run the kept timers, sends and callbacks, and may have resolved the keys that they emit.
	overlapsUnknownPeriod := func(cause *wire.CausePeriod) bool {
		return cause.StartUnixNanos <= marks.UnknownUntilUnixNanos && cause.StartUnixNanos+cause.DurationNanos > marks.UnknownSinceUnixNanos
	}
	return mark, intent.CreatedUnixNanos <= marks.UnknownUntilUnixNanos || slices.ContainsFunc(intent.CausePeriods, overlapsUnknownPeriod)
}

// ApplyMarks tells the executor what lost history may have done with a pending intent. Check Err afterwards.
func (t *Table) ApplyMarks(intent *wire.Intent) {
	outbox := t.outboxes.FindOutbox(intent.Gateway)
	// A released build may have ended a reconciliation while the intent was pending.
	if epochs := t.lineage.ListEpochs(); len(epochs) > 1 && intent.CreatedUnixNanos < epochs[len(epochs)-1].UnixNanos &&
		outbox.FindReconciliationStart(intent.Sequence, intent.ReconcileSinceUnixNanos) == 0 {
		intent.ReconcileSinceUnixNanos = intent.CreatedUnixNanos
	}
	// A long chain has dropped the causes that would show whether it repeats lost history.
	if matching := outbox.GetMatching(); state.MayOmitCauses(intent.CausePeriods) && len(outbox.GetEndedReconciliations()) > 0 &&
		(matching.GetIsManuallyReleased() || matching.GetLastHeldSequence() > 0 || matching.GetMarks() != nil) {
		intent.ReconcileSinceUnixNanos = wire.SelectEarlierStart(intent.ReconcileSinceUnixNanos, intent.CreatedUnixNanos)
	}
	mark, isResolutionUnknown := t.findMark(intent)
	intent.ReconcileSinceUnixNanos = wire.SelectEarlierStart(intent.ReconcileSinceUnixNanos, mark.GetSinceUnixNanos())
	intent.ReviewReasons = (t.selectLostHistoryReasons(intent, mark, isResolutionUnknown) | getLegacyResendReasons(intent)).ListReasons()
}

// FindLostHistoryReasons returns what lost history may have done with intent that no look-up shows.
func (t *Table) FindLostHistoryReasons(intent *wire.Intent) policy.ReasonSet {
	mark, isResolutionUnknown := t.findMark(intent)
	return t.selectLostHistoryReasons(intent, mark, isResolutionUnknown)
}

// selectLostHistoryReasons takes the results of findMark.
func (t *Table) selectLostHistoryReasons(intent *wire.Intent, mark *wire.IntentMark, isResolutionUnknown bool) (reasons policy.ReasonSet) {
	addReason := func(reason wire.ReviewReason, applies bool) {
		if applies {
			reasons |= policy.NewReasonSet(reason)
		}
	}
	// A resolution or a statement with another body is about another payment, so its advice does not apply.
	kind, hasOtherBody := mark.GetKind(), t.wasPaidWithOtherBody(intent, mark)
	isResolved := mark.GetIsResolved() || kind == wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED
	addReason(wire.ReviewReason_REVIEW_REASON_SAME_SUBJECT_PAID, kind == wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT)
	addReason(wire.ReviewReason_REVIEW_REASON_OTHER_BODY_PAID, hasOtherBody)
	addReason(wire.ReviewReason_REVIEW_REASON_LOST_RESOLUTION, isResolved && !hasOtherBody)
	// A lost payment is itself the listed one, and so is one that has had a status. The advice of this reason would hide its return.
	isListedPayment := intent.IsLost ||
		intent.PreviousOutcome != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED && version.ConfirmedStatements.AppliesAt(t.metadata.Version)
	addReason(wire.ReviewReason_REVIEW_REASON_PAID_IN_STATEMENT, mark.GetIsInStatement() && !hasOtherBody && !isListedPayment)
	addReason(wire.ReviewReason_REVIEW_REASON_UNKNOWN_RESOLUTION, isResolutionUnknown)
	addReason(wire.ReviewReason_REVIEW_REASON_POSSIBLY_REPLACED, t.MayBeReplaced(intent))
	addReason(wire.ReviewReason_REVIEW_REASON_MANUAL_HOLD, intent.Sequence <= t.outboxes.FindOutbox(intent.Gateway).GetMatching().GetLastHeldSequence())
	return reasons
}

func (t *Table) wasPaidWithOtherBody(intent *wire.Intent, mark *wire.IntentMark) bool {
	if len(mark.GetBodyDigests()) == 0 {
		return false
	}
	body, err := t.outboxes.EncodePayload(intent)
	return err == nil && !slices.Contains(mark.BodyDigests, wire.DigestPaymentBody(body))
}

// IsUnsafeToDecline reports whether lost history may have paid for the same things as intent without the knowledge of
// its entity, which a decline would then let pay again. Matching itself decides on a key that it has marked.
func (t *Table) IsUnsafeToDecline(intent *wire.Intent) bool {
	mark, isResolutionUnknown := t.findMark(intent)
	if mark.GetSinceUnixNanos() != 0 || mark.GetKind() == wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED {
		return false
	}
	return isResolutionUnknown || mark.GetKind() == wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT
}
