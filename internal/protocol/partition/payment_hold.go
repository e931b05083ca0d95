package partition

import (
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// paymentHolds lists the gateways that the leader does not call until their payments have been matched.
type paymentHolds struct {
	// list is empty unless this replica leads.
	list []*wire.PaymentHold
	// isHolding publishes whether list has elements.
	isHolding    atomic.Bool
	archivedLoss archivedLoss
	// The last hold ended with the entry at releaseIndex, while this replica led in releaseTerm.
	releaseTerm, releaseIndex uint64
}

// IsHoldingPayments reports whether this replica leads and has a payment hold. It is safe for concurrent use.
func (p *Partition) IsHoldingPayments() bool { return p.paymentHolds.isHolding.Load() }

// listPaymentHolds derives the holds from the replicated state and the config. A
// cold start cannot tell an old disk from a current one, and the archive may lack the same entries, so each is matched.
func (p *Partition) listPaymentHolds() (holds []*wire.PaymentHold) {
	machine, cluster := p.machine, p.config.Cluster
	for index := range cluster.Gateways {
		gateway := &cluster.Gateways[index]
		loss, found := machine.GetOutboxes().FindPossibleLoss(gateway.Name)
		if !found {
			continue
		}
		until := max(loss.UntilUnixNanos, p.epochClock.lostUntilUnixNanos) + int64(matching.GetSettlingTime(gateway)) +
			max(loss.RequestTimeoutNanos-int64(gateway.RequestTimeout), 0)
		if cluster.IsRestored && loss.ReleasedClusterID != cluster.ID {
			until += int64(supersededStopTime) + int64(max(cluster.PredecessorRequestTimeout-gateway.RequestTimeout, 0))
		}
		holds = append(holds, &wire.PaymentHold{
			Gateway: gateway.Name, SinceUnixNanos: loss.SinceUnixNanos,
			NeedsStatement: loss.Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING &&
				(gateway.ListURL == "" || len(loss.StatementDigest) > 0 || loss.ManualHold.GetHasOtherScope()),
			StatementSinceUnixNanos: max(loss.SinceUnixNanos-int64(matching.ClockMargin), 1), StatementUntilUnixNanos: until,
			PeerFenceUnixNanos: loss.PeerFenceUnixNanos, IsForPeer: loss.IsOfPeer,
			StatementDigest: loss.StatementDigest, Stage: loss.Stage,
		})
	}
	return holds
}

// supersededStopTime is what can remain of the old cluster's archive lease when a restored replica starts.
const supersededStopTime = config.ArchiveLeaseDuration - config.PredecessorStopTime

// replace reports whether the held gateways have changed.
func (h *paymentHolds) replace(holds []*wire.PaymentHold) bool {
	hasChanged := !slices.EqualFunc(h.list, holds, func(a, b *wire.PaymentHold) bool { return a.Gateway == b.Gateway })
	if h.list = holds; hasChanged {
		h.isHolding.Store(len(holds) > 0)
	}
	return hasChanged
}

func (h *paymentHolds) isHeld(gateway string) bool {
	return slices.ContainsFunc(h.list, func(hold *wire.PaymentHold) bool { return hold.Gateway == gateway })
}

// omitHeld hides every outbox from the executor while one is held, since the lost history may have moved
// an effect between gateways, and until the release is stable. A later term has nothing stable before it.
func (l *leader) omitHeld(outboxes []*wire.OutboxState) []*wire.OutboxState {
	if holds := &l.paymentHolds; len(holds.list) > 0 || holds.releaseTerm == l.term && l.getStableIndex() < holds.releaseIndex {
		return nil
	}
	return outboxes
}

// completeHolds sets the fields of a status's holds that can change without an entry.
func (l *leader) completeHolds(outboxes []*wire.OutboxState) {
	for _, outbox := range outboxes {
		hold := outbox.Hold
		if hold == nil {
			continue
		}
		loss, _ := l.machine.GetOutboxes().FindPossibleLoss(hold.Gateway)
		hold.IsArchiveUnchecked = !hold.IsForPeer && (!l.checkArchivedLoss() || l.awaitsLostTime())
		hold.Causes, hold.IsReleasable = l.listHoldCauses(loss), l.canReleaseHolds()
		if len(hold.Causes) > 0 {
			l.coverPendingIntents(hold)
		}
		stable := l.GetStableOutbox(hold.Gateway).GetMatching().GetManualHold()
		hold.IsStageStable = stable.GetStageAt(l.machine.GetLineage().GetEpoch(), hold.PeerFenceUnixNanos) == hold.Stage
	}
}

// coverPendingIntents extends the period of a manual hold to the first send of any pending intent. At a
// gateway without a look-up, only the listing shows the operator which of them must not be resent.
func (l *leader) coverPendingIntents(hold *wire.PaymentHold) {
	hasLookup := func(gateway config.Gateway) bool { return gateway.Name == hold.Gateway && gateway.LookupURL != "" }
	if slices.ContainsFunc(l.config.Cluster.Gateways, hasLookup) {
		return
	}
	l.machine.GetOutboxes().ScanIntents(hold.Gateway, true, 0, func(oldest *wire.Intent) bool {
		hold.StatementSinceUnixNanos = min(hold.StatementSinceUnixNanos, max(oldest.CreatedUnixNanos-int64(matching.ClockMargin), 1))
		return false
	})
}

// canReleaseHolds reports whether the next entry has a protocol with manual holds.
func (p *Partition) canReleaseHolds() bool {
	return version.ManualHolds.AppliesAt(max(p.getProtocolVersion(), p.machine.GetProtocolVersion()))
}

// addToStatus also adds the held outboxes that have never had an intent.
func (h *paymentHolds) addToStatus(status *wire.PartitionStatus) {
	for _, hold := range h.list {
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

// updatePaymentHolds replaces the executor if the holds change, so that none keeps a held intent in memory.
func (l *leader) updatePaymentHolds(holds []*wire.PaymentHold) {
	if !l.paymentHolds.replace(holds) || l.executor == nil {
		return
	}
	if len(holds) == 0 {
		l.paymentHolds.releaseTerm, l.paymentHolds.releaseIndex = l.term, l.released.Position.Index
		l.waitUntilStable(l.released.Position.Index, func(bool) {}) // It archives the entry at once.
	}
	l.stopExecutor()
	l.executor = l.config.NewExecutor(l.loop, l)
}

// listCurrentHolds returns none under protocol version 1, which cannot release one.
func (p *Partition) listCurrentHolds() []*wire.PaymentHold {
	holds := p.listPaymentHolds()
	if len(holds) > 0 && !version.PaymentMatching.AppliesAt(max(p.getProtocolVersion(), p.machine.GetProtocolVersion())) {
		return nil
	}
	return holds
}

func (p *Partition) serveMatchingScan(r *request, operation *wire.ListEffectsRequest) {
	p.runWhenCurrent(r, func() {
		list := &wire.EffectList{}
		reads := p.machine.RecordReads(func() { list.Page = p.machine.GetOutboxes().ScanForMatching(operation.Gateway, operation.Scan) })
		if p.checkMachine() {
			p.holdCheckedAnswer(r, &wire.Response{Detail: &wire.Response_Effects{Effects: list}}, reads)
		}
	})
}

// refuseForMatching reports whether it has refused r.
func (l *leader) refuseForMatching(r *request) bool {
	operation := r.GetEffectOperation()
	switch action := operation.GetAction(); {
	// The retry of a committed resolution finds no intent, and gets its stored result.
	case action == wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED && l.IsHoldingPayments() &&
		l.machine.GetOutboxes().FindIntent(operation.Gateway, operation.Sequence, operation.Key) != nil:
		l.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST,
			"payments are held, and matching may find that lost history has paid the intent; list and resolve it after the hold")
	case action == wire.EffectAction_EFFECT_ACTION_RESEND && l.IsHoldingPayments():
		l.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST,
			"payments are held, and matching may find that lost history has settled the intent; resend it after the hold")
	case action == wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION && l.paymentHolds.isHeld(operation.Gateway):
		l.requests.refuse(
			r,
			wire.Code_CODE_INVALID_REQUEST,
			"the payments of gateway %s have not been matched yet",
			operation.Gateway,
		)
	case action == wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION && l.wouldEndForPendingIntents(operation.Gateway):
		l.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST, "gateway %s has pending intents that lost history may have "+
			"paid; repeat this once they are settled, or after 'quorate cluster finalize-upgrade'", operation.Gateway)
	// A node of an earlier build would match against records of the archive that this build does not write.
	case action == wire.EffectAction_EFFECT_ACTION_MATCH && !l.canReleaseHolds() &&
		(l.IsHoldingPayments() || !version.PaymentMatching.AppliesAt(l.getProtocolVersion())):
		l.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST, "the hold can end only after 'quorate cluster finalize-upgrade'")
	default:
		return false
	}
	return true
}

// wouldEndForPendingIntents reports whether ending the reconciliation of gateway
// would let pending intents be sent without a look-up, as it does before protocol 3.
func (l *leader) wouldEndForPendingIntents(gateway string) bool {
	return !version.CausePeriods.AppliesAt(max(l.getProtocolVersion(), l.machine.GetProtocolVersion())) &&
		slices.ContainsFunc(l.machine.GetOutboxes().ListOutboxes(), func(outbox *wire.OutboxState) bool {
			return outbox.Gateway == gateway && outbox.ReconcileSinceUnixNanos != 0 && outbox.PendingCount > 0
		})
}
