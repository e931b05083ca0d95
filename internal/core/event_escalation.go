package core

// An event that no module can take needs review, like an intent: the lists, the alert and the commands are the same. If its payment
// still has a row, the resolution reaches the module. Otherwise nothing names an entity, and the operator corrects the books.

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/losthistory"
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
	case parked == nil:
		detail := "it was resolved as " + payment.Outcome.FormatName() + ", but an event states " + announced.FormatName()
		if !payment.Outcome.IsPaid() {
			detail += "; its module gets no further status, so correct its books with a command of your own"
		}
		c.payments.RemovePayment(payment)
		payment.AnnouncedOutcome = announced
		c.reviewPayment(payment, policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_EVENT_AFTER_RESOLUTION), detail)
	case parked.State != wire.IntentState_INTENT_STATE_NEEDS_REVIEW:
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the callback of the payment's last status has not committed")
	}
	return state.Result{}
}

// reviewUnmatchedEvent does so once for each key and status, since a second review could have the operator book it twice.
func (c *callbackRunner) reviewUnmatchedEvent(gateway, key string, announced wire.EffectOutcome) {
	markerKey := losthistory.MakePaymentKey(state.UnmatchedPrefix, gateway, key+"\x00"+announced.FormatName())
	if c.store.Get(markerKey) != nil {
		return
	}
	c.store.Set(markerKey, []byte{state.RowFormat})
	// The leaf index keeps the order of the outbox.
	c.outboxes.AddIntent(&wire.Intent{
		Gateway: gateway, Key: strings.Clone(key), State: wire.IntentState_INTENT_STATE_NEEDS_REVIEW, Outcome: wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW,
		ReviewReasons: []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_UNMATCHED_EVENT}, Detail: "the event states " + announced.FormatName(),
	}, nil, c.committer.ledger.GetTree().GetSize())
}

// closeUnmatchedEvent applies an operator's action to the intent that stands for an event.
func (o *operationRunner) closeUnmatchedEvent(intent *wire.Intent, operation *wire.EffectOperation) state.Result {
	if refusal := o.checkRevision(intent, operation); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	if action := operation.Action; action != wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED && action != wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"this review is of an event without a payment; correct the module's books, and then resolve it as applied or declined")
	}
	o.outboxes.RemoveIntent(intent)
	return state.Result{}
}
