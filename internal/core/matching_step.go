package core

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/losthistory"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

const heldIntentDetail = "never sent: it was emitted before the module knew of a lost payment"

func (o *operationRunner) applyMatchingStep(identity state.RequestIdentity, operation *wire.EffectOperation, knownGateways []string) state.Result {
	g := o.losses.SelectGateway(operation.Gateway)
	leaf := &auditlog.LeafInput{
		Kind:      audit.KindOperation,
		CodeHash:  make([]byte, len(audit.Hash{})),
		Seed:      o.entry.DeriveSeed(),
		UnixNanos: state.GetRunTime(o.metadata),
	}
	var refusal state.Result
	switch step := operation.Matching.GetStep().(type) {
	case *wire.MatchingStep_Record:
		g.RecordPayments(step.Record.GetPayments())
	case *wire.MatchingStep_Acknowledge:
		refusal = g.AcknowledgePayments(step.Acknowledge)
	case *wire.MatchingStep_Deliver:
		refusal = o.deliverPayment(g, step.Deliver, identity.ID, leaf)
	case *wire.MatchingStep_Decline:
		refusal = o.declineIntents(g, step.Decline)
	case *wire.MatchingStep_Release:
		refusal = g.ReleaseHold(step.Release, knownGateways)
	case *wire.MatchingStep_Reopen:
		refusal = g.ReopenPayments(step.Reopen.GetPayments())
	case *wire.MatchingStep_Mark:
		refusal = g.MarkIntents(step.Mark)
	case *wire.MatchingStep_RequireStatement:
		refusal = g.RequireStatement(step.RequireStatement)
	case *wire.MatchingStep_ReserveStatement:
		refusal = g.ReserveStatement(step.ReserveStatement)
	case *wire.MatchingStep_ChangeManualHold:
		refusal = g.ChangeManualHold(step.ChangeManualHold)
	case *wire.MatchingStep_SaveListing:
		refusal = g.SaveListingSegment(step.SaveListing)
	case *wire.MatchingStep_AdmitCommands:
		refusal = o.losses.AdmitCommands(step.AdmitCommands)
	default:
		refusal = state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	if refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	return o.committer.commitRequest(identity, leaf)
}

// deliverPayment sets leaf.outcome. The handler's writes and the record of its run commit together.
func (o *operationRunner) deliverPayment(g losthistory.Gateway, step *wire.LostPaymentDelivery, operationID []byte, leaf *auditlog.LeafInput) state.Result {
	deliveredKey := losthistory.MakePaymentKey(state.DeliveredPrefix, g.Gateway, step.Key)
	if stored := o.store.Get(deliveredKey); stored != nil {
		leaf.Outcome = &corepb.Outcome{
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
	if refusal := g.CheckDelivery(step, declared[0].Entity); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	// As a callback, it may access only its entity.
	handler.Handler = &wire.Handler{Name: handler.Name, Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK}
	command := &wire.Command{Id: operationID, Payload: step.Request, Home: declared[0].Entity}
	if version.LostPaymentsHaveACaller.AppliesAt(o.metadata.Version) {
		leaf.Caller = wire.LostPaymentCaller
	}
	run := &runner.Call{
		Command:    command,
		Version:    active,
		Handler:    &handler,
		Declared:   []schema.Access{declared[0]},
		IsAllLocal: true,
		Caller:     leaf.Caller,
	}
	leaf.CodeHash, leaf.Outcome = active.CodeHash[:], o.runner.RunHandler(run, nil, leaf.UnixNanos, leaf.Seed)
	leaf.Handler, leaf.Home = handler.Name, command.Home
	if leaf.Outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
		return state.NewRefusal(wire.Code_CODE_OVERLOADED, "handler %s ended with %s", handler.Name, leaf.Outcome.Status)
	}
	if leaf.Outcome.Rejection == nil {
		o.store.Set(deliveredKey, append([]byte{state.RowFormat}, leaf.Outcome.Result...))
		o.callbacks.trackLostPayment(g.Gateway, step, run)
		g.RecordReplacement(command.Home, step.Effect, leaf.Outcome.Result)
	}
	return state.Result{}
}

// declineIntents replays the automatic declines of protocols 2 and 3.
func (o *operationRunner) declineIntents(g losthistory.Gateway, step *wire.HeldIntentList) state.Result {
	if _, isHeld := o.losses.FindPossibleLoss(g.Gateway); !isHeld || step.Epoch != o.lineage.GetEpoch() || o.losses.HasManualHolds() {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the hold of epoch %d has ended", step.Epoch)
	}
	if refusal := g.CheckStatement(step.StatementDigest); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	for _, held := range step.Intents {
		intent := o.outboxes.ReadIntent(state.MakeIntentKey(state.PendingPrefix, g.Gateway, held.Sequence), held.Key)
		if intent != nil && o.losses.IsUnsafeToDecline(intent) {
			// A lost payment may cover it under another key, so its review must refuse a resend. Only protocol 3 gets here.
			o.losses.AddMark(g.Gateway, &wire.IntentMark{Key: held.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT})
			continue
		}
		o.callbacks.applyEffectResult(&wire.EffectResult{
			Gateway: g.Gateway, Sequence: held.Sequence, Key: held.Key,
			Outcome: wire.EffectOutcome_EFFECT_OUTCOME_DECLINED, Detail: heldIntentDetail,
		})
	}
	return state.Result{}
}
