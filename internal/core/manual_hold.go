package core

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
func (o *OutboxTable) HasManualHolds() bool { return version.ManualHolds.AppliesAt(o.metadata.Version) }

// HasEarlierProtocolLoss reports whether a present hold is for history that sent intents before it archived them.
func (o *OutboxTable) HasEarlierProtocolLoss() bool {
	return o.metadata.HasEarlierProtocolLoss || !o.HasManualHolds() && o.metadata.LogUnixNanos != 0
}

// recordEarlierProtocolLoss precedes the change of the partition's version to entryVersion.
func (o *OutboxTable) recordEarlierProtocolLoss(entryVersion uint32) {
	if !version.ManualHolds.BeginsBetween(o.metadata.Version, entryVersion) || o.metadata.LogUnixNanos == 0 {
		return
	}
	isHeld := func(outbox *wire.OutboxState) bool {
		_, found := o.FindPossibleLoss(outbox.GetGateway())
		return found
	}
	// A release creates its outbox, so a partition without one has had no release.
	o.metadata.HasEarlierProtocolLoss = slices.ContainsFunc(o.states, isHeld) || len(o.states) == 0 && isHeld(nil)
}

// HasRelease reports whether isMatch accepts the last release of any gateway.
func (o *OutboxTable) HasRelease(isMatch func(epoch uint64, clusterID string) bool) bool {
	return slices.ContainsFunc(o.states, func(outbox *wire.OutboxState) bool {
		return isMatch(outbox.Matching.GetReleasedEpoch(), outbox.Matching.GetReleasedClusterId())
	})
}

// getManualHoldStage returns the first stage if hold is nil, or if a cold start has followed its last change.
func (o *OutboxTable) getManualHoldStage(hold *wire.ManualHold) wire.ManualHoldStage {
	return hold.GetStageAt(o.lineage.GetEpoch(), o.metadata.PeerFenceUnixNanos)
}

func (g gatewayMatching) changeManualHold(step *wire.ManualHoldChange) state.Result {
	outboxes, next := g.operations.outboxes, step.GetHold()
	if !outboxes.HasManualHolds() {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	if next.GetEpoch() != outboxes.lineage.GetEpoch() || next.GetStage() != outboxes.getManualHoldStage(next) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "another cold start has followed the comparison")
	}
	loss, isHeld := outboxes.FindPossibleLoss(g.gateway)
	switch {
	case !isHeld && outboxes.findOutbox(g.gateway).GetMatching().GetIsManuallyReleased() && !step.HasNewLostPayment:
	case next.Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING:
		g.beginManualHold(next)
	case loss.ManualHold == nil || next.Stage > loss.Stage+1:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the gateway's payments have not been compared with the history yet")
	case next.Stage > loss.Stage:
		if next.Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE {
			if refusal := g.checkStatement(step.StatementDigest); refusal.Code != wire.Code_CODE_OK {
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
func (g gatewayMatching) beginManualHold(added *wire.ManualHold) {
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
	outbox := g.operations.outboxes.changeOutbox(g.gateway)
	outbox.ReconcileSinceUnixNanos = wire.SelectEarlierStart(outbox.ReconcileSinceUnixNanos, hold.SinceUnixNanos)
}

// checkDelivery returns the refusal of a lost payment for the handler of entity, or the zero Result.
func (g gatewayMatching) checkDelivery(step *wire.LostPaymentDelivery, entity string) state.Result {
	o := g.operations
	if !o.outboxes.HasManualHolds() {
		return state.Result{}
	}
	if loss, _ := o.outboxes.FindPossibleLoss(g.gateway); loss.Stage != wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "a lost-payment handler runs only after 'quorate effects release'")
	}
	// The callback of a resubmitted intent books the payment, so the handler must not.
	keyHash, err := audit.EffectKeyEncoding.DecodeString(step.Key)
	if step.RequiresUnusedKey && err == nil && o.store.Get(kv.AppendRowKey(nil, entity, state.EffectKeyTable, string(keyHash))) != nil {
		return state.NewRefusal(wire.Code_CODE_OVERLOADED, "the entity has emitted the key since the pass read its intents")
	}
	return state.Result{}
}

// checkRelease returns the refusal of step, or the zero Result.
func (g gatewayMatching) checkRelease(step *wire.HoldRelease) state.Result {
	outboxes := g.operations.outboxes
	switch loss, isHeld := outboxes.FindPossibleLoss(g.gateway); {
	case loss.ManualHold == nil && (!isHeld || !outboxes.metadata.HasEarlierProtocolLoss):
	case loss.Stage != wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING || step.PeerFenceUnixNanos != loss.PeerFenceUnixNanos:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "a manual hold ends only after 'quorate effects release'")
	}
	return g.checkStatement(step.StatementDigest)
}

// endHold decides, from protocol 4, which intents a release leaves in doubt.
func (g gatewayMatching) endHold() {
	outboxes := g.operations.outboxes
	loss, isHeld := outboxes.FindPossibleLoss(g.gateway)
	if !isHeld || !outboxes.HasManualHolds() {
		return
	}
	matching := g.changeState()
	if matching.ManualHold, matching.IsManuallyReleased = nil, loss.ManualHold != nil; matching.IsManuallyReleased {
		outboxes.metadata.HasEarlierProtocolLoss = false
		// An effect may have another gateway than in the lost history.
		for _, outbox := range outboxes.states {
			gatewayMatching{g.operations, outbox.Gateway}.changeState().LastHeldSequence = outbox.LastSequence
		}
	} else if !loss.IsOfPeer && outboxes.findOutbox(g.gateway).ReconcileSinceUnixNanos >= loss.SinceUnixNanos {
		// No payment was lost, and the reconciliation is not that of an earlier manual hold.
		outboxes.endReconciliation(g.gateway)
	}
}

// recordOperatorDecline lets matching tell the key from one that was paid. A gateway that lists it has paid it for other history.
func (o *OutboxTable) recordOperatorDecline(key string) {
	if o.HasManualHolds() {
		o.store.Set(append([]byte{state.DeclinedPrefix}, key...), []byte{state.RowFormat})
	}
}
