package core

// An event that no module can take needs review, like an intent: the lists, the alert and the commands are the same. If its payment
// still has a row, the resolution reaches the module. Otherwise nothing names an entity, and the operator corrects the books.

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/policy"
)

// escalateEvent takes an event that applyAnnouncement has refused, although the payment may have changed since.
func (c *callbackRunner) escalateEvent(gateway, key string, announced wire.EffectOutcome) state.Result {
	payment := c.payments.FindPayment(gateway, key)
	if payment == nil {
		c.reviewUnmatchedEvent(gateway, key, announced)
		return state.Result{}
	}
	if result := c.applyAnnouncement(gateway, key, announced); result.Code != wire.Code_CODE_TOO_OLD {
		return result
	}
	switch parked := c.outboxes.FindIntent(gateway, payment.Intent.Sequence, key); {
	case parked != nil && parked.State != wire.IntentState_INTENT_STATE_NEEDS_REVIEW:
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the callback of the payment's last status has not committed")
	case !payment.Outcome.IsPaid() && !c.losses.GetEventMarkers(gateway, key).MarkReviewed(announced):
	case parked == nil:
		detail := "it was resolved as " + payment.Outcome.FormatName() + ", but an event states " + announced.FormatName()
		if !payment.Outcome.IsPaid() {
			detail += "; its module gets no further status, so correct its books with a command of your own, " +
				"unless 'quorate effects lost' has its key" + describeAcceptanceRemedy(announced)
		}
		c.payments.RemovePayment(payment)
		payment.AnnouncedOutcome = announced
		c.reviewPayment(payment, policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_EVENT_AFTER_RESOLUTION), detail)
	case announced.IsAfter(payment.AnnouncedOutcome):
		c.payments.RemovePayment(payment)
		payment.AnnouncedOutcome = announced
		c.payments.InsertPayment(payment)
	}
	return state.Result{}
}

// describeAcceptanceRemedy returns the end of a review's detail, which is empty for any other status.
func describeAcceptanceRemedy(announced wire.EffectOutcome) string {
	if announced != wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED {
		return ""
	}
	return "; the gateway may still cancel it, so book it only once it is paid, and resolve it as applied only if you have booked it"
}

func (c *callbackRunner) reviewUnmatchedEvent(gateway, key string, announced wire.EffectOutcome) {
	if !c.losses.GetEventMarkers(gateway, key).MarkReviewed(announced) {
		return
	}
	// The leaf index keeps the order of the outbox.
	c.outboxes.AddIntent(&wire.Intent{
		Gateway: gateway, Key: strings.Clone(key), State: wire.IntentState_INTENT_STATE_NEEDS_REVIEW, Outcome: wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW,
		ReviewReasons: []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_UNMATCHED_EVENT},
		Detail:        "the event states " + announced.FormatName() + describeAcceptanceRemedy(announced),
	}, nil, c.committer.ledger.GetTree().GetSize())
}

// closeUnmatchedEvent applies an operator's action to the intent that stands for an event.
func (o *operationRunner) closeUnmatchedEvent(intent *wire.Intent, operation *wire.EffectOperation) state.Result {
	if action := operation.Action; action != wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED && action != wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"this review is of an event without a payment; correct the module's books, and then resolve it as applied or declined")
	}
	if refusal := o.checkRevision(intent, operation); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	if o.outboxes.RemoveIntent(intent); operation.Action == wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED {
		o.losses.GetEventMarkers(intent.Gateway, intent.Key).RecordAppliedResolution()
	}
	return state.Result{}
}
