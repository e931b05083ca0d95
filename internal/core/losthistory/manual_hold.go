package losthistory

// From protocol 4 an intent is sent only once the archive has it, so an ordinary restore or cold start loses no payment.
// Every event that can lose one begins a manual hold instead. Its stages advance in order, and any cold start or new
// statement returns it to the first. Package matching drives it.

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

// HasManualHolds reports whether the partition's protocol version has manual holds.
func (t *Table) HasManualHolds() bool { return version.ManualHolds.AppliesAt(t.metadata.Version) }

// HasEarlierProtocolLoss reports whether a present hold is for history that sent intents before it archived them.
func (t *Table) HasEarlierProtocolLoss() bool {
	return t.metadata.HasEarlierProtocolLoss || !t.HasManualHolds() && t.metadata.LogUnixNanos != 0
}

// recordEarlierProtocolLoss precedes the change of the partition's version to entryVersion.
func (t *Table) recordEarlierProtocolLoss(entryVersion uint32) {
	if !version.ManualHolds.BeginsBetween(t.metadata.Version, entryVersion) || t.metadata.LogUnixNanos == 0 {
		return
	}
	isHeld := func(outbox *wire.OutboxState) bool {
		_, found := t.FindPossibleLoss(outbox.GetGateway())
		return found
	}
	// A release creates its outbox, so a partition without one has had no release.
	t.metadata.HasEarlierProtocolLoss = slices.ContainsFunc(t.outboxes.ListOutboxes(), isHeld) || len(t.outboxes.ListOutboxes()) == 0 && isHeld(nil)
}

// HasRelease reports whether isMatch accepts the last release of any gateway.
func (t *Table) HasRelease(isMatch func(epoch uint64, clusterID string) bool) bool {
	return slices.ContainsFunc(t.outboxes.ListOutboxes(), func(outbox *wire.OutboxState) bool {
		return isMatch(outbox.Matching.GetReleasedEpoch(), outbox.Matching.GetReleasedClusterId())
	})
}

// getManualHoldStage returns the first stage if hold is nil, or if a cold start has followed its last change.
func (t *Table) getManualHoldStage(hold *wire.ManualHold) wire.ManualHoldStage {
	return hold.GetStageAt(t.lineage.GetEpoch(), t.metadata.PeerFenceUnixNanos)
}

// ChangeManualHold applies a step that begins a manual hold or changes its stage.
func (g Gateway) ChangeManualHold(step *wire.ManualHoldChange) state.Result {
	t, next := g.table, step.GetHold()
	if !t.HasManualHolds() {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	if next.GetEpoch() != t.lineage.GetEpoch() || next.GetStage() != t.getManualHoldStage(next) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "another cold start has followed the comparison")
	}
	loss, isHeld := t.FindPossibleLoss(g.Gateway)
	switch {
	case !isHeld && t.outboxes.FindOutbox(g.Gateway).GetMatching().GetIsManuallyReleased() && !step.HasNewLostPayment:
	case next.Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING:
		g.beginManualHold(next)
	case loss.ManualHold == nil || next.Stage > loss.Stage+1:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the gateway's payments have not been compared with the history yet")
	case next.Stage > loss.Stage:
		if next.Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE {
			if refusal := g.CheckStatement(step.StatementDigest); refusal.Code != wire.Code_CODE_OK {
				return refusal
			}
		}
		matching := g.changeState()
		matching.ManualHold.Stage, matching.ManualHold.Epoch, matching.ManualHold.PeerFenceUnixNanos = next.Stage, next.Epoch, next.PeerFenceUnixNanos
		matching.UnmatchedStatementCount = 0
	}
	return state.Result{}
}

// beginManualHold merges added into the outbox's manual hold, which it creates if there is none.
func (g Gateway) beginManualHold(added *wire.ManualHold) {
	matching := g.changeState()
	if matching.ManualHold == nil {
		matching.ManualHold = &wire.ManualHold{}
	}
	hold := matching.ManualHold
	for _, cause := range added.Causes {
		if index, found := slices.BinarySearch(hold.Causes, cause); !found {
			hold.Causes = slices.Insert(hold.Causes, index, strings.Clone(cause))
		}
	}
	hold.SinceUnixNanos = wire.SelectEarlierStart(hold.SinceUnixNanos, added.SinceUnixNanos)
	hold.HasOtherScope = hold.HasOtherScope || added.HasOtherScope
	hold.RequestTimeoutNanos = max(hold.RequestTimeoutNanos, added.RequestTimeoutNanos)
	outbox := g.table.outboxes.ChangeOutbox(g.Gateway)
	outbox.ReconcileSinceUnixNanos = wire.SelectEarlierStart(outbox.ReconcileSinceUnixNanos, hold.SinceUnixNanos)
}

// CheckDelivery returns the refusal of a lost payment for the handler of entity, or the zero Result.
func (g Gateway) CheckDelivery(step *wire.LostPaymentDelivery, entity string) state.Result {
	t := g.table
	if !t.HasManualHolds() {
		return state.Result{}
	}
	if loss, _ := t.FindPossibleLoss(g.Gateway); loss.Stage != wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "a lost-payment handler runs only after 'quorate effects release'")
	}
	// The scan of declined keys is earlier than this entry, so only this check decides who books such a payment.
	if markers := t.GetEventMarkers(g.Gateway, step.Key); markers.IsReviewed(wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED) ||
		markers.IsReviewed(wire.EffectOutcome_EFFECT_OUTCOME_APPLIED) {
		return state.NewRefusal(wire.Code_CODE_OVERLOADED,
			"the review of an event has asked an operator to book this payment; book it unless that has been done, and acknowledge it")
	}
	// The callback of a resubmitted intent books the payment, so the handler must not.
	keyHash, err := audit.EffectKeyEncoding.DecodeString(step.Key)
	if step.RequiresUnusedKey && err == nil && t.store.Get(kv.AppendRowKey(nil, entity, state.EffectKeyTable, string(keyHash))) != nil {
		return state.NewRefusal(wire.Code_CODE_OVERLOADED, "the entity has emitted the key since the pass read its intents")
	}
	return state.Result{}
}

// checkRelease returns the refusal of step, or the zero Result.
func (g Gateway) checkRelease(step *wire.HoldRelease) state.Result {
	t := g.table
	switch loss, isHeld := t.FindPossibleLoss(g.Gateway); {
	case loss.ManualHold == nil && (!isHeld || !t.metadata.HasEarlierProtocolLoss):
	case loss.Stage != wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING || step.PeerFenceUnixNanos != loss.PeerFenceUnixNanos:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "a manual hold ends only after 'quorate effects release'")
	}
	return g.CheckStatement(step.StatementDigest)
}

// endHold decides, from protocol 4, which intents a release leaves in doubt.
func (g Gateway) endHold(knownGateways []string) {
	t := g.table
	loss, isHeld := t.FindPossibleLoss(g.Gateway)
	if !isHeld || !t.HasManualHolds() {
		return
	}
	matching := g.changeState()
	if matching.ManualHold, matching.IsManuallyReleased = nil, loss.ManualHold != nil; matching.IsManuallyReleased {
		t.metadata.HasEarlierProtocolLoss = false
		// An effect may have another gateway than in the lost history.
		for _, outbox := range t.outboxes.ListOutboxes() {
			Gateway{g.table, outbox.Gateway}.changeState().LastHeldSequence = outbox.LastSequence
		}
	} else if !loss.IsOfPeer && t.outboxes.FindOutbox(g.Gateway).ReconcileSinceUnixNanos >= loss.SinceUnixNanos {
		// No payment was lost, and the reconciliation is not that of an earlier manual hold.
		t.outboxes.EndReconciliation(g.Gateway)
		if version.ReleaseLimitsReconciliation.AppliesAt(t.metadata.Version) {
			t.outboxes.LimitReconciliation(knownGateways)
		}
	}
}

// RecordOperatorDecline lets matching tell the key from one that was paid. A gateway that lists it has paid it for other history.
func (t *Table) RecordOperatorDecline(key string) {
	if t.HasManualHolds() {
		t.store.Set(append([]byte{state.DeclinedPrefix}, key...), []byte{state.RowFormat})
	}
}

// HasOperatorDecline reports whether RecordOperatorDecline has taken key. Check Err afterwards.
func (t *Table) HasOperatorDecline(key string) bool {
	return t.store.Get(append([]byte{state.DeclinedPrefix}, key...)) != nil
}
