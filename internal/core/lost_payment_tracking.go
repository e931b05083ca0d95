package core

// A lost payment can be returned like any other, so it is tracked from the commit of its handler. A command may emit its key again, but
// one key and body give the module one sequence of statuses. Restarting it for the new intent would report one return twice
// (journal/later-payments-review.md).

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/version"
)

// lostPayloadField is the number of sdk.LostPayment.Payload.
const lostPayloadField = 2

// trackLostPayment precedes the leaf of run, which has booked step.
func (c *callbackRunner) trackLostPayment(gateway string, step *wire.LostPaymentDelivery, run *runner.Call) {
	active := run.Version
	effect := active.GetEffect(step.Effect)
	if effect.LookupAfterNanos <= 0 || !version.TrackedPayments.AppliesAt(c.metadata.Version) {
		return
	}
	if earlier := c.payments.FindPayment(gateway, step.Key); earlier != nil {
		if earlier.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED || earlier.Outcome.IsPaid() {
			return
		}
		c.payments.RemovePayment(earlier) // Its intent has another body, or an operator has declined it.
	}
	// The sequence names the intent while it needs review, or while its callback waits.
	outbox, now := c.outboxes.ChangeOutbox(gateway), c.metadata.LogUnixNanos
	outbox.LastSequence++
	c.payments.InsertPayment(&wire.TrackedPayment{
		Intent: &wire.Intent{
			Gateway: gateway, Sequence: outbox.LastSequence, Key: step.Key, Effect: step.Effect, CodeHash: active.CodeHash[:], Entity: run.Command.Home,
			Payload: findLostPayload(step.Request), CreatedUnixNanos: now, LeafIndex: c.committer.ledger.GetTree().GetSize(),
			LookupAfterNanos: effect.LookupAfterNanos, ReturnPeriodNanos: effect.ReturnPeriodNanos, IsLost: true, Caller: run.Caller,
		},
		Outcome: wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED, ChangedUnixNanos: now, DueUnixNanos: now,
	})
}

// findLostPayload takes the valid request of a lost-payment handler.
func findLostPayload(request []byte) []byte {
	for {
		number, _, fieldBytes := protowire.ConsumeField(request)
		if fieldBytes < 0 {
			return nil
		}
		if number == lostPayloadField {
			payload, _ := protowire.ConsumeBytes(request[protowire.SizeTag(number):])
			return payload
		}
		request = request[fieldBytes:]
	}
}

// finishRepeatedIntent reports whether a lost payment has the key of a tracked intent that has been removed from the outbox, and has then applied its outcome.
func (c *callbackRunner) finishRepeatedIntent(intent *wire.Intent, outcome wire.EffectOutcome, detail string) bool {
	lost := c.payments.FindPayment(intent.Gateway, intent.Key)
	if intent.IsLost || !lost.GetIntent().GetIsLost() {
		return false
	}
	if intent.ResendLeafIndex != 0 && lost.Outcome.IsFinished() && !lost.Outcome.IsPaid() { // The resend is a payment of its own.
		c.payments.RemovePayment(lost)
		return false
	}
	if bytes.Equal(lost.Intent.Payload, intent.Payload) {
		intent.Outcome, intent.Detail = wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED, "a lost payment has its key and body, and gets its statuses"
		c.outboxes.RecordFinishedKey(intent)
		leaf := c.describeResult(intent)
		c.commitOwnLeaf(&leaf)
		return true
	}
	// The gateway's statuses are about the other body, so intent gets one result, like one of an effect with a plain callback.
	intent.LookupAfterNanos, intent.ReturnPeriodNanos = 0, 0
	switch outcome {
	case wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED:
		outcome, detail = wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, "it cannot be tracked, because a lost payment has its key"
	case wire.EffectOutcome_EFFECT_OUTCOME_RETURNED:
		outcome = wire.EffectOutcome_EFFECT_OUTCOME_DECLINED
	default:
	}
	c.recordEffectOutcome(intent, outcome, detail)
	return true
}
