package core

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/core/jobs"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/losthistory"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

// operationRunner applies operators' actions and the steps of payment matching.
type operationRunner struct {
	metadata  *corepb.Metadata
	scratch   *scratchSlot
	store     *state.Store
	locator   *state.Locator
	entry     *state.Entry
	lineage   *lineage.Lineage
	modules   *modules.Table
	dedup     *dedup.Table
	outboxes  *outbox.Table
	losses    *losthistory.Table
	sends     *sendqueue.Queue
	runner    *runner.Runner
	committer *committer
	callbacks *callbackRunner
	floors    *expiry.Floors
	jobs      *jobs.Table
}

// applyEffectOperation performs an operator's action once, and audits it.
func (o *operationRunner) applyEffectOperation(operation *wire.EffectOperation, knownGateways []string) state.Result {
	if operation.Action == wire.EffectAction_EFFECT_ACTION_ANNOUNCE && version.TrackedPayments.AppliesAt(o.metadata.Version) {
		return o.callbacks.applyAnnouncement(operation.Gateway, operation.Key, operation.AnnouncedOutcome)
	}
	if operation.Action == wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT && version.EscalatedEvents.AppliesAt(o.metadata.Version) {
		return o.callbacks.escalateEvent(operation.Gateway, operation.Key, operation.AnnouncedOutcome)
	}
	if operation.Action == wire.EffectAction_EFFECT_ACTION_HOLD_CALLER && len(operation.OperationId) == 0 {
		return o.changeCallerHold(operation)
	}
	identity := state.RequestIdentity{
		ID:       operation.OperationId,
		DedupKey: state.MakeDedupKey(operation.OperationId, ""),
		RequestHash: o.scratch.Digester.AddUint64(uint64(operation.Action)).AddString(operation.Gateway).
			AddUint64(operation.Sequence).AddString(operation.Key).AddString(operation.Note).Sum(),
	}
	if operation.Matching != nil && version.PaymentMatching.AppliesAt(o.metadata.Version) {
		identity.RequestHash = o.scratch.Digester.AddBytes(identity.RequestHash[:]).
			AddBytes(wire.Marshal(operation.Matching)).Sum()
	}
	if operation.Expiry != nil {
		identity.RequestHash = o.scratch.Digester.AddBytes(identity.RequestHash[:]).AddBytes(wire.Marshal(operation.Expiry)).Sum()
	}
	if result, found := o.dedup.FindEarlierResult(identity); found {
		return result
	}
	if operation.Action == wire.EffectAction_EFFECT_ACTION_MATCH && version.PaymentMatching.AppliesAt(o.metadata.Version) {
		return o.applyMatchingStep(identity, operation, knownGateways)
	}
	switch operation.Action {
	case wire.EffectAction_EFFECT_ACTION_PAUSE:
		o.outboxes.SetPaused(operation.Gateway, true)
		if operation.PausesLaterGateways && version.LaterGatewayPauses.AppliesAt(o.metadata.Version) {
			o.outboxes.ChangeOutbox(operation.Gateway).PausesLaterGateways = true
		}
	case wire.EffectAction_EFFECT_ACTION_RESUME:
		o.outboxes.PauseAddedGateways(slices.Concat(knownGateways, operation.KnownGateways))
		o.outboxes.SetPaused(operation.Gateway, false)
	case wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION:
		o.outboxes.EndReconciliation(operation.Gateway)
		o.outboxes.LimitReconciliation(knownGateways)
	case wire.EffectAction_EFFECT_ACTION_RECORD:
	case wire.EffectAction_EFFECT_ACTION_SET_EXPIRY:
		if refusal := o.floors.ApplySetting(operation.Expiry); refusal.Code != wire.Code_CODE_OK {
			return refusal
		}
	case wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, wire.EffectAction_EFFECT_ACTION_RESUME_JOB,
		wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB_RUN:
		if refusal := o.jobs.Owner.ApplyAction(operation.Action, operation.Key); refusal.Code != wire.Code_CODE_OK {
			return refusal
		}
	case wire.EffectAction_EFFECT_ACTION_HOLD_CALLER, wire.EffectAction_EFFECT_ACTION_RELEASE_CALLER:
		if refusal := o.changeCallerHold(operation); refusal.Code != wire.Code_CODE_OK {
			return refusal
		}
	case wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS:
		if refusal := o.sends.DiscardSends(operation.Key); refusal.Code != wire.Code_CODE_OK {
			return refusal
		}
	default:
		if auditlog.IsFeedAction(operation.Action) && version.ChangeFeed.AppliesAt(o.metadata.Version) {
			o.committer.ledger.GetChangeLog().ApplyFeedAction(operation.Action)
		} else if refusal := o.resolveParkedIntent(operation); refusal.Code != wire.Code_CODE_OK {
			return refusal
		}
	}
	return o.committer.commitRequest(identity, &auditlog.LeafInput{
		Kind: audit.KindOperation, CodeHash: make([]byte, len(audit.Hash{})), Seed: o.entry.DeriveSeed(),
		UnixNanos: o.metadata.LogUnixNanos,
	})
}

func (o *operationRunner) changeCallerHold(operation *wire.EffectOperation) (refusal state.Result) {
	if refusal = o.sends.Callers.ApplyOperation(operation); refusal.Code == wire.Code_CODE_OK {
		o.jobs.Owner.RecordCallerHold()
	}
	return refusal
}

// checkRevision returns the zero Result unless the cluster knows something about intent that the operator has not seen.
func (o *operationRunner) checkRevision(intent *wire.Intent, operation *wire.EffectOperation) (refusal state.Result) {
	revision := operation.Revision
	if version.EventEvidence.AppliesAt(o.metadata.Version) {
		revision, refusal = o.losses.CheckStatedOutcome(intent, operation)
	}
	if refusal.Code != wire.Code_CODE_OK || !o.losses.HasReviewReasons() {
		return refusal
	}
	return o.losses.CheckRevision(intent, revision)
}

func (o *operationRunner) resolveParkedIntent(operation *wire.EffectOperation) state.Result {
	intent := o.outboxes.ReadIntent(state.MakeIntentKey(state.ParkedPrefix, operation.Gateway, operation.Sequence), operation.Key)
	if intent == nil {
		return state.NewRefusal(wire.Code_CODE_NOT_FOUND,
			"no intent with sequence %d and that key awaits an operator", operation.Sequence)
	}
	if intent.IsUnmatchedEvent() {
		return o.closeUnmatchedEvent(intent, operation)
	}
	needsReview := intent.State == wire.IntentState_INTENT_STATE_NEEDS_REVIEW
	isResend := needsReview && operation.Action == wire.EffectAction_EFFECT_ACTION_RESEND && o.outboxes.HasKeyScopes()
	if conflicts := o.losses.FindLostHistoryReasons(intent).SelectResendConflicts(); isResend && conflicts != 0 {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "a resend could pay twice, so resolve the intent as "+
			"declined, or as applied if its own key was paid: %s", conflicts.Describe(""))
	}
	if refusal := o.checkRevision(intent, operation); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	switch {
	case needsReview && operation.Action == wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED:
		o.outboxes.RemoveIntent(intent)
		o.callbacks.resolveIntent(intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED, operation.Note)
	case needsReview && operation.Action == wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED:
		o.outboxes.RemoveIntent(intent)
		o.losses.RecordOperatorDecline(intent.Key)
		o.callbacks.resolveIntent(intent, wire.EffectOutcome_EFFECT_OUTCOME_DECLINED, operation.Note)
	case needsReview && operation.Action == wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED && intent.IsTracked():
		o.outboxes.RemoveIntent(intent)
		o.callbacks.resolveIntent(intent, wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED, operation.Note)
	case isResend && intent.PreviousOutcome != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"the gateway has accepted the payment, so it is never sent again; resolve it as accepted, applied or declined")
	case isResend:
		o.outboxes.RemoveIntent(intent)
		o.losses.ResetForResend(intent, operation.Note)
		if version.ResendLeaves.AppliesAt(o.metadata.Version) {
			intent.ResendLeafIndex = o.committer.ledger.GetTree().GetSize()
		}
		o.outboxes.AddIntent(intent, intent.CodeHash, intent.LeafIndex)
	case intent.State == wire.IntentState_INTENT_STATE_CALLBACK_FAILED &&
		operation.Action == wire.EffectAction_EFFECT_ACTION_RETRY_CALLBACK:
		o.outboxes.RemoveIntent(intent)
		o.callbacks.runCallback(intent)
	default:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"action %s does not apply to an intent in state %s", operation.Action, intent.State)
	}
	return state.Result{}
}
