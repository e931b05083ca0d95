// Package paymenthold derives the payment holds of a partition, and refuses the operations that a hold rules out.
// After discarded history, those include all new commands for a time (command_gate.go).
package paymenthold

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/matching"
	"github.com/nivara-health/quorate/internal/protocol/partition/coldstart"
	"github.com/nivara-health/quorate/internal/protocol/partition/epochclock"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// Holds lists the gateways that the leader does not call until their payments have been matched.
type Holds struct {
	*view.Replica
	// StartTime is the elapsed time at which the replica was created.
	StartTime time.Duration
	Clock     *epochclock.Clock
	ColdStart *coldstart.Check

	// List is empty unless this replica leads.
	List []*wire.PaymentHold
	// isHolding publishes whether list has elements.
	isHolding    atomic.Bool
	archivedLoss archivedLoss
	// admittedEpoch is that of the last AdmitWithoutEntry, or 0.
	admittedEpoch uint64
}

// IsHoldingPayments reports whether this replica leads and has a payment hold. It is safe for concurrent use.
func (h *Holds) IsHoldingPayments() bool { return h.isHolding.Load() }

// ListPaymentHolds derives the holds from the replicated state and the config. A
// cold start cannot tell an old disk from a current one, and the archive may lack the same entries, so each is matched.
func (h *Holds) ListPaymentHolds() (holds []*wire.PaymentHold) {
	machine, cluster := h.GetMachine(), h.Cluster
	gateways := h.listHoldableGateways()
	for index := range gateways {
		gateway := &gateways[index]
		loss, found := machine.GetLostHistory().FindPossibleLoss(gateway.Name)
		if !found {
			continue
		}
		until := max(loss.UntilUnixNanos, h.Clock.GetLostUntil()) + int64(matching.GetSettlingTime(gateway)) +
			max(loss.RequestTimeoutNanos-int64(gateway.RequestTimeout), 0)
		if cluster.IsRestored && loss.ReleasedClusterID != cluster.ID {
			until += int64(supersededStopTime) + int64(max(cluster.PredecessorRequestTimeout-gateway.RequestTimeout, 0))
		}
		holds = append(holds, &wire.PaymentHold{
			Gateway: gateway.Name, SinceUnixNanos: loss.SinceUnixNanos,
			NeedsStatement: loss.Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING && gateway.Name != config.PlaceholderGateway &&
				(gateway.ListURL == "" || len(loss.StatementDigest) > 0 || loss.ManualHold.GetHasOtherScope()),
			StatementSinceUnixNanos: max(loss.SinceUnixNanos-int64(matching.ClockMargin), 1), StatementUntilUnixNanos: until,
			PeerFenceUnixNanos: loss.PeerFenceUnixNanos, IsForPeer: loss.IsOfPeer,
			StatementDigest: loss.StatementDigest, Stage: loss.Stage, Causes: slices.Clone(loss.ManualHold.GetCauses()),
		})
	}
	return holds
}

// listHoldableGateways adds to the configured gateways each other one that has a logged manual hold,
// with only its name. Another node's config has it, and its lost payments may still be unknown.
func (h *Holds) listHoldableGateways() []config.Gateway {
	if h.GetMachine().GetChannels().IsSpare() { // It has never paid, and no pass of matching visits it.
		return nil
	}
	gateways := h.Cluster.Gateways
	if h.Cluster.HasPlaceholderGateway() && h.hasPlaceholderCause() {
		gateways = h.Cluster.ListMatchedGateways()
	}
	for _, outbox := range h.GetMachine().GetOutboxes().ListOutboxes() {
		if outbox.Matching.GetManualHold() != nil && !h.isConfigured(outbox.Gateway) && outbox.Gateway != config.PlaceholderGateway {
			gateways = append(slices.Clip(gateways), config.Gateway{Name: outbox.Gateway})
		}
	}
	return gateways
}

func (h *Holds) isConfigured(name string) bool {
	return slices.ContainsFunc(h.Cluster.ListMatchedGateways(), func(gateway config.Gateway) bool { return gateway.Name == name })
}

// supersededStopTime is what can remain of the old cluster's archive lease when a restored replica starts.
const supersededStopTime = config.ArchiveLeaseDuration - config.PredecessorStopTime

// GetPredecessorLease bounds how long a replaced cluster that is cut off can still send its stable
// intents, whatever is decided here. The first hold of a restored cluster outlasts that lease.
func (h *Holds) GetPredecessorLease() time.Duration {
	if !h.Cluster.IsRestored || h.GetMachine().GetLostHistory().HasRelease(func(_ uint64, clusterID string) bool { return clusterID == h.Cluster.ID }) {
		return 0
	}
	return h.StartTime + supersededStopTime - h.Loop.GetElapsed()
}

// Replace reports whether the held gateways have changed.
func (h *Holds) Replace(holds []*wire.PaymentHold) bool {
	hasChanged := !slices.EqualFunc(h.List, holds, func(a, b *wire.PaymentHold) bool { return a.Gateway == b.Gateway })
	if h.List = holds; hasChanged {
		h.isHolding.Store(len(holds) > 0)
	}
	return hasChanged
}

// IsHeld reports whether this replica leads and holds the payments of gateway.
func (h *Holds) IsHeld(gateway string) bool {
	return slices.ContainsFunc(h.List, func(hold *wire.PaymentHold) bool { return hold.Gateway == gateway })
}

// CompleteHolds sets the fields of a status's holds that can change without an entry.
func (h *Holds) CompleteHolds(outboxes []*wire.OutboxState, getStableOutbox func(gateway string) *wire.OutboxState) {
	for _, outbox := range outboxes {
		hold := outbox.Hold
		if hold == nil {
			continue
		}
		loss, isHeld := h.GetMachine().GetLostHistory().FindPossibleLoss(hold.Gateway)
		hold.IsArchiveUnchecked = !hold.IsForPeer && (!h.checkArchivedLoss() || h.Clock.AwaitsLostTime())
		// The machine executes a release before it commits, and no longer has the causes then.
		if isHeld || len(hold.Causes) == 0 {
			hold.Causes = h.listHoldCauses(loss)
		}
		hold.IsReleasable, hold.CanSaveListing = true, true // A node of the fifth release requires IsReleasable.
		hold.RefusesCommands = h.IsGateClosed()
		isListingIncomplete := slices.Contains(hold.Causes, string(config.HoldCauseUnreadableHistory)) || outbox.HasSeveralScopesSince(hold.SinceUnixNanos)
		if isListingIncomplete && hold.Gateway != config.PlaceholderGateway {
			hold.NeedsStatement = hold.Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING
		}
		if len(hold.Causes) > 0 {
			h.coverPendingIntents(hold)
		}
		stable := getStableOutbox(hold.Gateway).GetMatching().GetManualHold()
		hold.IsStageStable = stable.GetStageAt(h.GetMachine().GetLineage().GetEpoch(), hold.PeerFenceUnixNanos) == hold.Stage
	}
}

// coverPendingIntents extends the period of a manual hold to the first send of any pending intent. At a
// gateway without a look-up, only the listing shows the operator which of them must not be resent.
func (h *Holds) coverPendingIntents(hold *wire.PaymentHold) {
	hasLookup := func(gateway config.Gateway) bool { return gateway.Name == hold.Gateway && gateway.LookupURL != "" }
	if slices.ContainsFunc(h.Cluster.Gateways, hasLookup) {
		return
	}
	h.GetMachine().GetOutboxes().ScanIntents(hold.Gateway, true, 0, func(oldest *wire.Intent) bool {
		hold.StatementSinceUnixNanos = min(hold.StatementSinceUnixNanos, max(oldest.CreatedUnixNanos-int64(matching.ClockMargin), 1))
		return false
	})
}

// AddToStatus also adds the held outboxes that have never had an intent.
func (h *Holds) AddToStatus(status *wire.PartitionStatus) {
	for _, hold := range h.List {
		index := slices.IndexFunc(
			status.Outboxes,
			func(outbox *wire.OutboxState) bool { return outbox.Gateway == hold.Gateway },
		)
		if index < 0 {
			index = len(status.Outboxes)
			status.Outboxes = append(
				status.Outboxes,
				&wire.OutboxState{Gateway: hold.Gateway, ReconcileSinceUnixNanos: hold.SinceUnixNanos},
			)
		}
		status.Outboxes[index].Hold = hold.CloneVT()
	}
}

// RefuseForMatching reports whether it has refused r.
func (h *Holds) RefuseForMatching(r *request.Request) bool {
	operation := r.GetEffectOperation()
	switch action := operation.GetAction(); {
	// The retry of a committed resolution finds no intent, and gets its stored result.
	case action == wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED && h.IsHoldingPayments() &&
		h.GetMachine().GetOutboxes().FindIntent(operation.Gateway, operation.Sequence, operation.Key) != nil:
		h.Requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST,
			"payments are held, and matching may find that lost history has paid the intent; list and resolve it after the hold")
	case action == wire.EffectAction_EFFECT_ACTION_RESEND && h.IsHoldingPayments():
		h.Requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST,
			"payments are held, and matching may find that lost history has settled the intent; resend it after the hold")
	case action == wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION && h.IsHeld(operation.Gateway):
		h.Requests.Refuse(
			r,
			wire.Code_CODE_INVALID_REQUEST,
			"the payments of gateway %s have not been matched yet",
			operation.Gateway,
		)
	// Without the gateway's request_timeout, the period of this leader's hold can end before the last lost call.
	case operation.GetMatching().GetChangeManualHold().GetHold().GetStage() == wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE &&
		!h.isConfigured(operation.Gateway):
		h.Requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST,
			"gateway %.64q is not configured on the leader, %s; add it to every node's config and restart them", operation.Gateway, h.NodeID)
	default:
		return false
	}
	return true
}
