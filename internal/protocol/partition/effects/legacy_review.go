package effects

// Below protocol 4 the state machine stores review reasons as sentences, and ignores the revision of a resolution.
// Below protocol 5 it ignores the events of a payment that needs review.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// convertToLegacyResult moves the review reasons of result into its detail, unless the state machine stores them.
func (d *Driver) convertToLegacyResult(result *wire.EffectResult) {
	if len(result.ReviewReasons) > 0 && !d.GetMachine().GetLostHistory().HasReviewReasons() {
		result.ReviewReasons, result.Detail = nil, policy.NewReasonSet(result.ReviewReasons...).FormatLegacyText(result.Detail)
	}
}

// refuseStaleRevision checks the revision of a resolution, unless the state machine will. It reports whether it has refused r.
func (d *Driver) refuseStaleRevision(r *request.Request) bool {
	operation, outboxes := r.GetEffectOperation(), d.GetMachine().GetOutboxes()
	if operation.GetSequence() == 0 || d.GetMachine().GetLostHistory().HasReviewReasons() {
		return false
	}
	// The retry of a committed resolution finds no intent that needs review, and gets its stored result.
	intent := outboxes.FindIntent(operation.Gateway, operation.Sequence, operation.Key)
	if intent.GetState() == wire.IntentState_INTENT_STATE_NEEDS_REVIEW {
		if refusal := d.GetMachine().GetLostHistory().CheckRevision(intent, operation.Revision); refusal.Code != wire.Code_CODE_OK && d.GetMachine().Err() == nil {
			d.Requests.Refuse(r, refusal.Code, "%s", refusal.Message)
		}
	}
	return !d.CheckMachine() || r.IsAnswered()
}

// refuseUnseenEvent checks a resolution against the events of its payment, unless the state machine will. It then
// gives r the revision that the state machine expects. It reports whether it has refused r.
func (d *Driver) refuseUnseenEvent(r *request.Request) bool {
	operation, machine := r.GetEffectOperation(), d.GetMachine()
	if operation.GetSequence() == 0 || version.EventEvidence.AppliesAt(machine.GetProtocolVersion()) {
		return false
	}
	if intent := machine.GetOutboxes().FindIntent(operation.Gateway, operation.Sequence, operation.Key); intent != nil {
		revision, refusal := machine.GetLostHistory().CheckStatedOutcome(intent, operation)
		if refusal.Code != wire.Code_CODE_OK && machine.Err() == nil {
			d.Requests.Refuse(r, refusal.Code, "%s", refusal.Message)
		} else if revision != operation.Revision {
			r.Request = r.CloneVT()
			r.GetEffectOperation().Revision = revision
		}
	}
	return !d.CheckMachine() || r.IsAnswered()
}
