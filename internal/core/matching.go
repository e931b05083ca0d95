package core

// The replicated part of payment matching. Package matching drives it.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

const heldIntentDetail = "never sent: it was emitted before the module knew of a lost payment"

func makePaymentKey(prefix byte, gateway, key string) []byte {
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
func (o *OutboxTable) FindPossibleLoss(gateway string) (loss PossibleLoss, found bool) {
	loss, found = o.findUnmatchedColdStart(gateway)
	outbox := o.findOutbox(gateway)
	matching := outbox.GetMatching()
	loss.RequestTimeoutNanos = max(int64(outbox.GetLongestRequestTimeout(loss.UntilUnixNanos)), matching.GetManualHold().GetRequestTimeoutNanos())
	if loss.ManualHold = matching.GetManualHold(); loss.ManualHold == nil {
		return loss, found
	}
	loss.IsOfPeer, loss.PeerFenceUnixNanos, loss.StatementDigest = false, o.metadata.PeerFenceUnixNanos, matching.StatementDigest
	loss.SinceUnixNanos = wire.SelectEarlierStart(loss.SinceUnixNanos, loss.ManualHold.SinceUnixNanos)
	// Another gateway can reveal the loss after this one was released without a listing.
	loss.UntilUnixNanos = max(loss.UntilUnixNanos, loss.SinceUnixNanos, o.getColdStartTime())
	loss.Stage = o.getManualHoldStage(loss.ManualHold)
	return loss, true
}

// findUnmatchedColdStart reports whether any partition has had a cold start since the payments of gateway were last matched.
func (o *OutboxTable) findUnmatchedColdStart(gateway string) (loss PossibleLoss, found bool) {
	since, matching := o.metadata.ReconcileSinceUnixNanos, (*wire.MatchingState)(nil)
	for _, outbox := range o.states {
		if outbox.Gateway == gateway {
			since, matching = outbox.ReconcileSinceUnixNanos, outbox.Matching
		}
	}
	loss.ReleasedClusterID = matching.GetReleasedClusterId()
	loss.PeerFenceUnixNanos, loss.StatementDigest = o.metadata.PeerFenceUnixNanos, matching.GetStatementDigest()
	if since == 0 || matching.GetReleasedEpoch() == o.lineage.GetEpoch() {
		if loss.PeerFenceUnixNanos <= matching.GetReleasedPeerFenceUnixNanos() {
			return PossibleLoss{}, false
		}
		reportUnixNanos := loss.PeerFenceUnixNanos - MaxClockSkewNanos - state.FenceMarginNanos
		loss.IsOfPeer, loss.SinceUnixNanos, loss.UntilUnixNanos = true, reportUnixNanos, reportUnixNanos
		return loss, true
	}
	loss.SinceUnixNanos, loss.UntilUnixNanos = max(since, matching.GetMatchedUnixNanos()), o.getColdStartTime()
	return loss, true
}

// getColdStartTime returns PossibleLoss.UntilUnixNanos for the partition's own last epoch.
func (o *OutboxTable) getColdStartTime() int64 {
	unixNanos := max(o.lineage.ListEpochs()[len(o.lineage.ListEpochs())-1].UnixNanos, o.metadata.HoldUpgradeUnixNanos)
	if baseUnixNanos := getFenceBase(o.metadata); baseUnixNanos < o.metadata.LogUnixNanos {
		return max(unixNanos, baseUnixNanos) // The epoch's clock may have been slow.
	}
	return unixNanos
}

// recordHoldUpgrade precedes the change of the version. A listing must
// cover every call that a released build has made since the cold start.
func (o *OutboxTable) recordHoldUpgrade(entry *corepb.Entry) {
	if version.IntentMarks.BeginsBetween(o.metadata.Version, entry.Version) && len(o.lineage.ListEpochs()) > 1 {
		o.metadata.HoldUpgradeUnixNanos = max(o.metadata.LogUnixNanos, entry.UnixNanos)
	}
	o.recordEarlierProtocolLoss(entry.Version)
}

// recordMatchedTime runs before an epoch begins. If the last one was released, its kept history is all matched.
func (o *OutboxTable) recordMatchedTime() {
	for _, outbox := range o.states {
		if matching := outbox.Matching; matching != nil && matching.ReleasedEpoch == o.lineage.GetEpoch() {
			matching.MatchedUnixNanos, o.isChanged = o.metadata.LogUnixNanos, true
		}
		if outbox.Matching.GetUnmatchedStatementCount() > 0 { // No statement covers this cold start.
			outbox.Matching.UnmatchedStatementCount, o.isChanged = 0, true
		}
	}
}

// gatewayMatching applies the MatchingSteps of one gateway.
type gatewayMatching struct {
	operations *operationRunner
	gateway    string
}

func (o *operationRunner) applyMatchingStep(identity state.RequestIdentity, operation *wire.EffectOperation) state.Result {
	g := gatewayMatching{o, operation.Gateway}
	leaf := &leafInput{
		kind:      audit.KindOperation,
		codeHash:  make([]byte, len(audit.Hash{})),
		seed:      o.entry.DeriveSeed(),
		unixNanos: state.GetRunTime(o.metadata),
	}
	var refusal state.Result
	switch step := operation.Matching.GetStep().(type) {
	case *wire.MatchingStep_Record:
		g.recordPayments(step.Record.GetPayments())
	case *wire.MatchingStep_Acknowledge:
		refusal = g.acknowledgePayments(step.Acknowledge)
	case *wire.MatchingStep_Deliver:
		refusal = g.deliverPayment(step.Deliver, identity.ID, leaf)
	case *wire.MatchingStep_Decline:
		refusal = g.declineIntents(step.Decline)
	case *wire.MatchingStep_Release:
		refusal = g.releaseHold(step.Release)
	case *wire.MatchingStep_Reopen:
		refusal = g.reopenPayments(step.Reopen.GetPayments())
	case *wire.MatchingStep_Mark:
		refusal = g.markIntents(step.Mark)
	case *wire.MatchingStep_RequireStatement:
		refusal = g.requireStatement(step.RequireStatement)
	case *wire.MatchingStep_ReserveStatement:
		refusal = g.reserveStatement(step.ReserveStatement)
	case *wire.MatchingStep_ChangeManualHold:
		refusal = g.changeManualHold(step.ChangeManualHold)
	default:
		refusal = state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	if refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	return o.committer.commitRequest(identity, leaf)
}

func (g gatewayMatching) changeState() *wire.MatchingState {
	outbox := g.operations.outboxes.changeOutbox(g.gateway)
	if outbox.Matching == nil {
		outbox.Matching = &wire.MatchingState{}
	}
	return outbox.Matching
}

// readPayment returns nil if key has no record.
func (g gatewayMatching) readPayment(key string) *wire.LostPayment {
	payment := &wire.LostPayment{}
	if !g.operations.store.ReadRecord(makePaymentKey(state.LostPaymentPrefix, g.gateway, key), payment) {
		return nil
	}
	return payment
}

// replacePayment keeps the counts. previous is nil for a new record.
func (g gatewayMatching) replacePayment(previous, next *wire.LostPayment) {
	matching := g.changeState()
	wasOpen := previous == nil || previous.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN
	if previous == nil {
		matching.OpenCount++
		matching.UnacknowledgedCount++
	}
	if wasOpen && next.State != wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN {
		matching.OpenCount--
		next.ClosedUnixNanos = g.operations.metadata.LogUnixNanos
	}
	if next.IsAcknowledged && !previous.GetIsAcknowledged() {
		matching.UnacknowledgedCount--
	}
	g.operations.store.WriteRecord(makePaymentKey(state.LostPaymentPrefix, g.gateway, next.Key), next)
}

func (g gatewayMatching) recordPayments(payments []*wire.LostPayment) {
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

// reopenPayments skips a record that has been closed again since the pass read it.
func (g gatewayMatching) reopenPayments(payments []*wire.LostPayment) state.Result {
	if !version.IntentMarks.AppliesAt(g.operations.metadata.Version) {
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

func (g gatewayMatching) acknowledgePayments(step *wire.LostPaymentAcknowledgement) state.Result {
	for _, key := range step.Keys {
		switch payment := g.readPayment(key); {
		case payment == nil:
			return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "no lost payment has the key %.64q", key)
		case payment.State != wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN:
		case payment.Detail == "" && g.operations.outboxes.HasManualHolds():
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

// deliverPayment sets leaf.outcome. The handler's writes and the record of its run commit together.
func (g gatewayMatching) deliverPayment(step *wire.LostPaymentDelivery, operationID []byte, leaf *leafInput) state.Result {
	o, deliveredKey := g.operations, makePaymentKey(state.DeliveredPrefix, g.gateway, step.Key)
	if stored := o.store.Get(deliveredKey); stored != nil {
		leaf.outcome = &corepb.Outcome{
			Status: corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED,
			Result: bytes.Clone(stored[1:]),
		}
		return state.Result{}
	}
	active := o.modules.GetActiveVersion(step.Module)
	if active == nil || active.GetEffect(step.Effect).GetLostPaymentHandler() == "" {
		return state.NewRefusal(
			wire.Code_CODE_NOT_FOUND,
			"effect %.64q has no lost-payment handler in the active version",
			step.Effect,
		)
	}
	handler := *active.GetHandler(active.GetEffect(step.Effect).LostPaymentHandler)
	declared, err := handler.Resolve(step.Request)
	if err != nil || !o.locator.IsLocal(declared[0].Entity) {
		return state.NewRefusal(
			wire.Code_CODE_INVALID_REQUEST,
			"the request of %s is invalid, or is for another partition",
			handler.Name,
		)
	}
	if refusal := g.checkDelivery(step, declared[0].Entity); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	// As a callback, it may access only its entity.
	handler.Handler = &wire.Handler{Name: handler.Name, Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK}
	command := &wire.Command{Id: operationID, Payload: step.Request, Home: declared[0].Entity}
	run := &runner.Call{
		Command:    command,
		Version:    active,
		Handler:    &handler,
		Declared:   []schema.Access{declared[0]},
		IsAllLocal: true,
	}
	leaf.codeHash, leaf.outcome = active.CodeHash[:], o.runner.RunHandler(run, nil, leaf.unixNanos, leaf.seed)
	leaf.handler, leaf.home = handler.Name, command.Home
	if leaf.outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
		return state.NewRefusal(wire.Code_CODE_OVERLOADED, "handler %s ended with %s", handler.Name, leaf.outcome.Status)
	}
	if leaf.outcome.Rejection == nil {
		o.store.Set(deliveredKey, append([]byte{state.RowFormat}, leaf.outcome.Result...))
		g.recordReplacement(command.Home, step.Effect, leaf.outcome.Result)
	}
	return state.Result{}
}

// declineIntents replays the automatic declines of protocols 2 and 3.
func (g gatewayMatching) declineIntents(step *wire.HeldIntentList) state.Result {
	o := g.operations
	if _, isHeld := o.outboxes.FindPossibleLoss(g.gateway); !isHeld || step.Epoch != o.lineage.GetEpoch() || o.outboxes.HasManualHolds() {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the hold of epoch %d has ended", step.Epoch)
	}
	if refusal := g.checkStatement(step.StatementDigest); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	for _, held := range step.Intents {
		intent := o.outboxes.readIntent(state.MakeIntentKey(state.PendingPrefix, g.gateway, held.Sequence), held.Key)
		if intent != nil && o.outboxes.isUnsafeToDecline(intent) {
			// A lost payment may cover it under another key, so its review must refuse a resend. Only protocol 3 gets here.
			o.outboxes.addMark(g.gateway, &wire.IntentMark{Key: held.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT})
			continue
		}
		o.callbacks.applyEffectResult(&wire.EffectResult{
			Gateway: g.gateway, Sequence: held.Sequence, Key: held.Key,
			Outcome: wire.EffectOutcome_EFFECT_OUTCOME_DECLINED, Detail: heldIntentDetail,
		})
	}
	return state.Result{}
}

func (g gatewayMatching) releaseHold(step *wire.HoldRelease) state.Result {
	if step.Epoch != g.operations.lineage.GetEpoch() {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the hold of epoch %d has ended", step.Epoch)
	}
	if refusal := g.checkRelease(step); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	g.endHold()
	matching := g.changeState()
	matching.StatementDigest, matching.UnmatchedStatementCount = nil, 0
	matching.ReleasedEpoch, matching.ReleasedClusterId = step.Epoch, strings.Clone(step.ClusterId)
	matching.ReleasedPeerFenceUnixNanos = max(matching.ReleasedPeerFenceUnixNanos, step.PeerFenceUnixNanos)
	g.operations.outboxes.restorePause(g.gateway, step.PauseUnixNanos)
	return state.Result{}
}
