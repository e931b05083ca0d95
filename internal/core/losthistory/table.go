// Package losthistory is the replicated part of payment matching, which package matching drives: what lost history
// may have paid, the holds that follow from that, and the reasons for which an intent needs review.
package losthistory

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Table writes the MatchingState of each outbox, and stores lost payments and the marks of intents.
type Table struct {
	metadata *corepb.Metadata
	store    *state.Store
	outboxes *outbox.Table
	lineage  *lineage.Lineage
	modules  *modules.Table
}

// NewTable returns a Table that has not read the store.
func NewTable(base state.Base, outboxes *outbox.Table, history *lineage.Lineage, versions *modules.Table) Table {
	return Table{
		metadata: base.Metadata, store: base.Store, outboxes: outboxes, lineage: history, modules: versions,
	}
}

// SelectGateway returns the receiver of the matching steps for gateway.
func (t *Table) SelectGateway(gateway string) Gateway { return Gateway{t, gateway} }

// MakePaymentKey returns the store key under prefix of a gateway's idempotency key.
func MakePaymentKey(prefix byte, gateway, key string) []byte {
	return slices.Concat([]byte{prefix}, []byte(gateway), []byte{0}, []byte(key))
}

// PossibleLoss describes history that may have paid through a gateway and then been lost.
type PossibleLoss struct {
	// SinceUnixNanos is the log time at which the kept history ended, and UntilUnixNanos the time of the last cold
	// start, or of a later upgrade to protocol 3.
	SinceUnixNanos, UntilUnixNanos int64
	// ReleasedClusterID is empty if no hold was ever released.
	ReleasedClusterID string
	// PeerFenceUnixNanos grows with each cold start of a peer, from protocol 3.
	PeerFenceUnixNanos int64
	// IsOfPeer is true if only a peer has had a cold start. A command that it has lost can be resubmitted so that
	// it pays from this partition, which logs the peer's epoch before the peer serves.
	IsOfPeer bool
	// StatementDigest is empty unless an operator has supplied a statement, which must then be matched.
	StatementDigest []byte
	// RequestTimeoutNanos is the longest that the kept or the lost history has logged for a call of the period.
	RequestTimeoutNanos int64
	// ManualHold is nil unless the log has one. The caller must not modify it. Stage is its current stage.
	ManualHold *wire.ManualHold
	Stage      wire.ManualHoldStage
}

// FindPossibleLoss reports whether the payments of gateway are held.
func (t *Table) FindPossibleLoss(gateway string) (loss PossibleLoss, found bool) {
	loss, found = t.findUnmatchedColdStart(gateway)
	outbox := t.outboxes.FindOutbox(gateway)
	matching := outbox.GetMatching()
	loss.RequestTimeoutNanos = max(int64(outbox.GetLongestRequestTimeout(loss.UntilUnixNanos)), matching.GetManualHold().GetRequestTimeoutNanos())
	if loss.ManualHold = matching.GetManualHold(); loss.ManualHold == nil {
		return loss, found
	}
	loss.IsOfPeer, loss.PeerFenceUnixNanos, loss.StatementDigest = false, t.metadata.PeerFenceUnixNanos, matching.StatementDigest
	loss.SinceUnixNanos = wire.SelectEarlierStart(loss.SinceUnixNanos, loss.ManualHold.SinceUnixNanos)
	// Another gateway can reveal the loss after this one was released without a listing.
	loss.UntilUnixNanos = max(loss.UntilUnixNanos, loss.SinceUnixNanos, t.getColdStartTime())
	loss.Stage = t.getManualHoldStage(loss.ManualHold)
	return loss, true
}

// findUnmatchedColdStart reports whether any partition has had a cold start since the payments of gateway were last matched.
func (t *Table) findUnmatchedColdStart(gateway string) (loss PossibleLoss, found bool) {
	since, matching := t.metadata.ReconcileSinceUnixNanos, (*wire.MatchingState)(nil)
	for _, outbox := range t.outboxes.ListOutboxes() {
		if outbox.Gateway == gateway {
			since, matching = outbox.ReconcileSinceUnixNanos, outbox.Matching
		}
	}
	loss.ReleasedClusterID = matching.GetReleasedClusterId()
	loss.PeerFenceUnixNanos, loss.StatementDigest = t.metadata.PeerFenceUnixNanos, matching.GetStatementDigest()
	if since == 0 || matching.GetReleasedEpoch() == t.lineage.GetEpoch() {
		if loss.PeerFenceUnixNanos <= matching.GetReleasedPeerFenceUnixNanos() {
			return PossibleLoss{}, false
		}
		reportUnixNanos := loss.PeerFenceUnixNanos - state.MaxClockSkewNanos - state.FenceMarginNanos
		loss.IsOfPeer, loss.SinceUnixNanos, loss.UntilUnixNanos = true, reportUnixNanos, reportUnixNanos
		return loss, true
	}
	loss.SinceUnixNanos, loss.UntilUnixNanos = max(since, matching.GetMatchedUnixNanos()), t.getColdStartTime()
	return loss, true
}

// getColdStartTime returns PossibleLoss.UntilUnixNanos for the partition's own last epoch.
func (t *Table) getColdStartTime() int64 {
	unixNanos := max(t.lineage.ListEpochs()[len(t.lineage.ListEpochs())-1].UnixNanos, t.metadata.HoldUpgradeUnixNanos)
	if baseUnixNanos := state.GetFenceBase(t.metadata); baseUnixNanos < t.metadata.LogUnixNanos {
		return max(unixNanos, baseUnixNanos) // The epoch's clock may have been slow.
	}
	return unixNanos
}

// RecordHoldUpgrade precedes the change of the version. A listing must
// cover every call that a released build has made since the cold start.
func (t *Table) RecordHoldUpgrade(entry *corepb.Entry) {
	if version.IntentMarks.BeginsBetween(t.metadata.Version, entry.Version) && len(t.lineage.ListEpochs()) > 1 {
		t.metadata.HoldUpgradeUnixNanos = max(t.metadata.LogUnixNanos, entry.UnixNanos)
	}
	t.recordEarlierProtocolLoss(entry.Version)
}

// RecordMatchedTime runs before an epoch begins. If the last one was released, its kept history is all matched.
func (t *Table) RecordMatchedTime() {
	for _, outbox := range t.outboxes.ListOutboxes() {
		if matching := outbox.Matching; matching != nil && matching.ReleasedEpoch == t.lineage.GetEpoch() {
			matching.MatchedUnixNanos = t.metadata.LogUnixNanos
			t.outboxes.MarkChanged()
		}
		if outbox.Matching.GetUnmatchedStatementCount() > 0 { // No statement covers this cold start.
			outbox.Matching.UnmatchedStatementCount = 0
			t.outboxes.MarkChanged()
		}
	}
}

// Gateway applies the MatchingSteps of one gateway.
type Gateway struct {
	table   *Table
	Gateway string
}

func (g Gateway) changeState() *wire.MatchingState {
	outbox := g.table.outboxes.ChangeOutbox(g.Gateway)
	if outbox.Matching == nil {
		outbox.Matching = &wire.MatchingState{}
	}
	return outbox.Matching
}

// readPayment returns nil if key has no record.
func (g Gateway) readPayment(key string) *wire.LostPayment {
	payment := &wire.LostPayment{}
	if !g.table.store.ReadRecord(MakePaymentKey(state.LostPaymentPrefix, g.Gateway, key), payment) {
		return nil
	}
	return payment
}

// replacePayment keeps the counts. previous is nil for a new record.
func (g Gateway) replacePayment(previous, next *wire.LostPayment) {
	matching := g.changeState()
	wasOpen := previous == nil || previous.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN
	if next.IsCountedDecision = previous.GetIsCountedDecision(); previous == nil {
		matching.OpenCount++
		matching.UnacknowledgedCount++
		if next.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION && version.DecisionCounts.AppliesAt(g.table.metadata.Version) {
			next.IsCountedDecision = true
			matching.UnacknowledgedDecisionCount++
		}
	}
	if wasOpen && next.State != wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN {
		matching.OpenCount--
		next.ClosedUnixNanos = g.table.metadata.LogUnixNanos
	}
	if next.IsAcknowledged && !previous.GetIsAcknowledged() {
		if matching.UnacknowledgedCount--; next.IsCountedDecision {
			matching.UnacknowledgedDecisionCount--
		}
	}
	g.table.store.WriteRecord(MakePaymentKey(state.LostPaymentPrefix, g.Gateway, next.Key), next)
}

// RecordPayments stores each payment unless its record has been closed.
func (g Gateway) RecordPayments(payments []*wire.LostPayment) {
	for _, payment := range payments {
		previous := g.readPayment(payment.Key)
		if previous.GetState() == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN {
			next := payment.CloneVT()
			// A resubmitted payment is no longer lost, so it needs no operator.
			next.IsAcknowledged = next.State == wire.LostPaymentState_LOST_PAYMENT_STATE_RESUBMITTED
			g.replacePayment(previous, next)
		}
	}
}

// ReopenPayments skips a record that has been closed again since the pass read it.
func (g Gateway) ReopenPayments(payments []*wire.LostPayment) state.Result {
	if !version.IntentMarks.AppliesAt(g.table.metadata.Version) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"a lost payment can be matched again only after 'quorate cluster finalize-upgrade'")
	}
	for _, payment := range payments {
		previous := g.readPayment(payment.Key)
		if previous.GetState() == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN ||
			previous.ClosedUnixNanos != payment.ClosedUnixNanos {
			continue
		}
		if !previous.IsAcknowledged {
			g.changeState().UnacknowledgedCount--
		}
		g.replacePayment(nil, &wire.LostPayment{Key: previous.Key, Body: previous.Body, HasOtherBody: previous.HasOtherBody})
	}
	return state.Result{}
}

// AcknowledgePayments closes the records of step, all of them or none.
func (g Gateway) AcknowledgePayments(step *wire.LostPaymentAcknowledgement) state.Result {
	for _, key := range step.Keys {
		switch payment := g.readPayment(key); {
		case payment == nil:
			return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "no lost payment has the key %.64q", key)
		case payment.State != wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN:
		case payment.Detail == "" && g.table.HasManualHolds():
			return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
				"the lost payment %.64q has not been offered to its module yet; run 'quorate effects release' first", key)
		case !step.Overrides:
			return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
				"no module has accepted the lost payment %.64q; book it with the module's commands, and acknowledge it as booked", key)
		}
	}
	for _, key := range step.Keys {
		previous := g.readPayment(key)
		if previous == nil {
			break // The host has a fault.
		}
		next := previous.CloneVT()
		if next.IsAcknowledged = true; next.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN {
			next.State, next.DeclinesHeld = wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN, step.DeclinesHeld
		}
		g.replacePayment(previous, next)
	}
	return state.Result{}
}

// ReleaseHold ends the hold of the epoch that step names, if that is the current one. knownGateways is that of the log item.
func (g Gateway) ReleaseHold(step *wire.HoldRelease, knownGateways []string) state.Result {
	if step.Epoch != g.table.lineage.GetEpoch() {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the hold of epoch %d has ended", step.Epoch)
	}
	if refusal := g.checkRelease(step); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	g.endHold(knownGateways)
	matching := g.changeState()
	matching.StatementDigest, matching.UnmatchedStatementCount, matching.ListingSegmentCount = nil, 0, 0
	matching.ReleasedEpoch, matching.ReleasedClusterId = step.Epoch, strings.Clone(step.ClusterId)
	matching.ReleasedPeerFenceUnixNanos = max(matching.ReleasedPeerFenceUnixNanos, step.PeerFenceUnixNanos)
	g.table.outboxes.RestorePause(g.Gateway, step.PauseUnixNanos)
	return state.Result{}
}
