package losthistory

// A payment is not looked up during its review, so an event is then all that the cluster learns of it, and a resolution discards that.
// The revision of a review therefore ends with the status that the gateway has stated. A resolution must name it, or agree with it.

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/state"
)

const statusSeparator = "-"

// findReviewedPayment returns nil unless intent needs review, and has a tracked payment of its own.
func (t *Table) findReviewedPayment(intent *wire.Intent) *wire.TrackedPayment {
	if intent.State != wire.IntentState_INTENT_STATE_NEEDS_REVIEW || !intent.IsTracked() {
		return nil
	}
	payments := outbox.NewPayments(t.outboxes, t.lineage)
	if payment := payments.FindPayment(intent.Gateway, intent.Key); payment.GetIntent().GetIsLost() == intent.IsLost {
		return payment
	}
	return nil
}

// findStatedOutcome returns what the gateway has stated about a reviewed intent beyond what its module knows, or 0.
func (t *Table) findStatedOutcome(intent *wire.Intent) wire.EffectOutcome {
	payment := t.findReviewedPayment(intent)
	if stated := payment.GetAnnouncedOutcome(); stated.IsAfter(payment.GetOutcome()) || payment.GetIsResolved() {
		return stated
	}
	return wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED
}

// addStatedOutcome completes the revision and the detail of a listed intent.
func (t *Table) addStatedOutcome(intent *wire.Intent) {
	stated := t.findStatedOutcome(intent).FormatName()
	if stated == "" {
		return
	}
	if intent.Revision += statusSeparator + stated; !strings.Contains(intent.Detail, "states "+stated) && !strings.Contains(intent.Detail, stated+" by the gateway") {
		intent.Detail += "; an event states " + stated
	}
}

// agreesWithOutcome reports whether a resolution with action gives the module what the gateway has stated.
func agreesWithOutcome(action wire.EffectAction, stated wire.EffectOutcome) bool {
	switch action {
	case wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED:
		return stated == wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED
	case wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED:
		return stated.IsPaid()
	default:
		return stated.IsFinished() && !stated.IsPaid()
	}
}

// CheckStatedOutcome returns the refusal of operation on intent, or the zero Result and the revision for CheckRevision. Check Err afterwards.
func (t *Table) CheckStatedOutcome(intent *wire.Intent, operation *wire.EffectOperation) (revision string, refusal state.Result) {
	revision, seenStatus, _ := strings.Cut(operation.Revision, statusSeparator)
	// No resolution of a declined payment reaches its module, so the action does not show which status the operator has booked.
	hasBookedSeenStatus := seenStatus != "" && intent.PreviousOutcome == wire.EffectOutcome_EFFECT_OUTCOME_DECLINED
	switch stated := t.findStatedOutcome(intent); {
	case stated == wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED:
	case operation.Action == wire.EffectAction_EFFECT_ACTION_RESEND:
		refusal = state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the gateway has stated that the payment is %s, so it "+
			"has had the key, and that is never sent again; resolve it as accepted, applied or declined", stated.FormatName())
	case seenStatus != stated.FormatName() && (hasBookedSeenStatus || !agreesWithOutcome(operation.Action, stated)):
		refusal = state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the gateway has stated that the payment is %s, and the revision "+
			"does not show that; list the intent again, decide on what that shows, and name its revision", stated.FormatName())
	}
	return revision, refusal
}
