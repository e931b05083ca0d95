package core

// One rule governs a payment that finishes later: only the gateway's answer to a call of the leader, or an operator, changes its
// outcome, and only forwards. An event just makes the payment due for a look-up. Applying the event itself would save that call, but an
// event does not show which body or which attempt under its key it is about (journal/later-payments.md).

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// minLookupDelayNanos is the first delay after a report that confirms nothing. Each further one doubles it.
	minLookupDelayNanos = state.NanosPerSecond
	// finishedPaymentRetentionNanos is how long a repeated event of a finished payment is recognized, and a final one is looked up.
	finishedPaymentRetentionNanos = 7 * 24 * 3600 * state.NanosPerSecond
)

var (
	stepAnnouncePayment  = probe.NewStep("core.announce_payment")
	stepAdvancePayment   = probe.NewStep("core.advance_payment")
	stepUnconfirmPayment = probe.NewStep("core.unconfirm_payment")
)

// applyAnnouncement records an event. A repeated or an overtaken one changes nothing.
func (c *callbackRunner) applyAnnouncement(gateway, key string, announced wire.EffectOutcome) state.Result {
	payment := c.payments.FindPayment(gateway, key)
	switch {
	case payment == nil:
		return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "no tracked payment has the key")
	case !payment.NeedsLookup() && c.isContradicted(payment, announced):
		return state.NewRefusal(wire.Code_CODE_TOO_OLD, "the payment has ended as %s, so its module will not learn that it is %s",
			payment.Outcome.FormatName(), announced.FormatName())
	case payment.NeedsLookup() && announced.IsAfter(payment.Outcome) && announced.IsAfter(payment.AnnouncedOutcome):
		stepAnnouncePayment.Record()
		c.payments.RemovePayment(payment)
		if payment.AnnouncedOutcome, payment.UnconfirmedUnixNanos, payment.Detail = announced, 0, ""; payment.DueUnixNanos != 0 {
			payment.DueUnixNanos = c.metadata.LogUnixNanos
		}
		c.payments.InsertPayment(payment)
	case isDeclinedByOperator(payment):
		c.recordStatedOutcome(payment, announced)
	}
	return state.Result{}
}

func isDeclinedByOperator(payment *wire.TrackedPayment) bool {
	return payment.IsResolved && payment.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_DECLINED
}

// recordStatedOutcome takes a payment that an operator has declined.
func (c *callbackRunner) recordStatedOutcome(payment *wire.TrackedPayment, stated wire.EffectOutcome) {
	if intent := payment.Intent; version.EscalatedEvents.AppliesAt(c.metadata.Version) {
		c.losses.GetEventMarkers(intent.Gateway, intent.Key).RecordStatedOutcome(intent, stated)
	}
}

// isContradicted reports whether announced cannot have preceded the outcome of a payment that needs no look-up.
func (c *callbackRunner) isContradicted(payment *wire.TrackedPayment, announced wire.EffectOutcome) bool {
	if payment.Outcome.IsPaid() {
		return announced.IsFinished()
	}
	switch {
	case !version.EscalatedEvents.AppliesAt(c.metadata.Version):
	case payment.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_RETURNED:
		return false
	case announced == wire.EffectOutcome_EFFECT_OUTCOME_RETURNED && isDeclinedByOperator(payment) &&
		payment.AnnouncedOutcome == wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED:
		return true // The review of its acceptance is open, so an operator may be booking it as paid.
	case announced.IsFinished(): // An operator has booked the payment as paid after its decline, or is about to.
		return c.losses.GetEventMarkers(payment.Intent.Gateway, payment.Intent.Key).IsReviewed(wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	default: // The gateway has the payment. Its markers show whether that is new.
		return payment.IsResolved
	}
	return payment.IsResolved && announced == wire.EffectOutcome_EFFECT_OUTCOME_APPLIED
}

// applyFirstAnswer takes the result of the delivery of a tracked intent, which has been removed from the outbox.
func (c *callbackRunner) applyFirstAnswer(intent *wire.Intent, outcome wire.EffectOutcome, detail string) {
	if c.finishRepeatedIntent(intent, outcome, detail) {
		return
	}
	payment := c.takePayment(intent)
	// A returned payment was accepted. Recording that first keeps it from a resend, and leaves one path for every return.
	if outcome == wire.EffectOutcome_EFFECT_OUTCOME_RETURNED {
		payment.AnnouncedOutcome, outcome = outcome, wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED
	}
	c.advancePayment(payment, intent, outcome, detail)
}

// takePayment removes the payment of a tracked intent.
func (c *callbackRunner) takePayment(intent *wire.Intent) *wire.TrackedPayment {
	payment := c.payments.FindPayment(intent.Gateway, intent.Key)
	if payment == nil { // The host has a fault, or a lost payment with the key has been deleted.
		return &wire.TrackedPayment{Intent: outbox.CopyIdentity(intent)}
	}
	c.payments.RemovePayment(payment)
	return payment
}

// applyPaymentReport changes the due time of the payment, or deletes it, so that the leader sees that the report has committed.
func (c *callbackRunner) applyPaymentReport(report *wire.PaymentReport) {
	payment, now := c.payments.FindPayment(report.Gateway, report.Key), c.metadata.LogUnixNanos
	if payment.GetDueUnixNanos() == 0 {
		return
	}
	c.payments.RemovePayment(payment)
	intent, stated := payment.Intent, report.Outcome
	isApplied := payment.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_APPLIED
	if payment.Outcome.IsPaid() && stated == wire.EffectOutcome_EFFECT_OUTCOME_DECLINED {
		stated = wire.EffectOutcome_EFFECT_OUTCOME_RETURNED
	}
	switch {
	case payment.Outcome.IsFinished() && !payment.NeedsLookup():
		c.retainPayment(payment)
	case c.outboxes.FindIntent(intent.Gateway, intent.Sequence, intent.Key) != nil:
		c.retryLookup(payment, "the callback of its last status has not committed")
	case payment.IsResolved:
		c.advancePayment(payment, intent, wire.EffectOutcome_EFFECT_OUTCOME_FINAL, "")
	case stated.IsFinished() && c.losses.FindLostHistoryReasons(describeReview(payment)) != 0:
		// Lost history may have paid by other means, which the module would repeat.
		payment.AnnouncedOutcome, intent.ResponseBody = stated, report.ResponseBody
		c.reviewPayment(payment, 0, stated.FormatName()+" by the gateway")
	case stated.IsFinished() && intent.ResendLeafIndex != 0:
		// Only a resend gives a key two executions, and a look-up under an earlier credential finds the first.
		payment.AnnouncedOutcome, intent.ResponseBody = stated, report.ResponseBody
		c.reviewPayment(payment, policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_NOT_CONFIRMED),
			"the look-up states "+stated.FormatName()+", which may be about a send from before the resend")
	case payment.Outcome.IsFinished():
		c.applyReportAfterFinal(payment, report)
	case stated.IsAfter(payment.Outcome):
		intent.ResponseBody = report.ResponseBody
		c.advancePayment(payment, intent, stated, report.Detail)
	case stated != payment.Outcome || payment.AnnouncedOutcome.IsAfter(stated):
		c.recordUnconfirmedReport(payment, report)
	case isApplied && min(report.StartUnixNanos, now) >= payment.ChangedUnixNanos+intent.ReturnPeriodNanos:
		intent.ResponseBody = report.ResponseBody
		c.advancePayment(payment, intent, wire.EffectOutcome_EFFECT_OUTCOME_FINAL, report.Detail)
	default:
		c.schedulePayment(payment)
	}
}

// applyReportAfterFinal takes a removed payment. A return needs an operator, because the module may have deleted the payment's rows.
func (c *callbackRunner) applyReportAfterFinal(payment *wire.TrackedPayment, report *wire.PaymentReport) {
	switch {
	case report.Outcome.IsFinished():
		payment.AnnouncedOutcome, payment.Intent.ResponseBody = wire.EffectOutcome_EFFECT_OUTCOME_RETURNED, report.ResponseBody
		c.reviewPayment(payment, policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_NOT_CONFIRMED),
			"the payment is final, but the look-up states "+report.Outcome.FormatName())
	case !report.IsAnswered || payment.AnnouncedOutcome.IsAfter(payment.Outcome):
		c.recordUnconfirmedReport(payment, report)
	default: // The gateway may have forgotten the key by now.
		c.retainPayment(payment)
	}
}

// retainPayment stores a removed payment that is finished, unless its retention has ended.
func (c *callbackRunner) retainPayment(payment *wire.TrackedPayment) {
	if c.metadata.LogUnixNanos < payment.ChangedUnixNanos+finishedPaymentRetentionNanos {
		c.schedulePayment(payment)
	}
}

// recordUnconfirmedReport takes a removed payment. An outage moves none to review, since only an answer about its key does, or a failure of that key alone.
func (c *callbackRunner) recordUnconfirmedReport(payment *wire.TrackedPayment, report *wire.PaymentReport) {
	detail := report.Detail
	if report.Outcome != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED {
		detail = "the look-up states " + report.Outcome.FormatName()
	}
	if payment.AnnouncedOutcome.IsAfter(payment.Outcome) {
		detail = "an event states " + payment.AnnouncedOutcome.FormatName() + ", but " + detail
	}
	isAboutKey := report.IsAnswered || report.FailsAlone && version.KeyFailureReviews.AppliesAt(c.metadata.Version)
	if isAboutKey && payment.IsOverdue(c.metadata.LogUnixNanos) {
		c.reviewPayment(payment, policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_NOT_CONFIRMED), detail)
		return
	}
	c.retryLookup(payment, detail)
}

// retryLookup stores a removed payment, which is due again after as long as it has been unconfirmed.
func (c *callbackRunner) retryLookup(payment *wire.TrackedPayment, detail string) {
	stepUnconfirmPayment.Record()
	now := c.metadata.LogUnixNanos
	payment.UnconfirmedUnixNanos, payment.Detail = cmp.Or(payment.UnconfirmedUnixNanos, now), detail
	payment.DueUnixNanos = now + max(min(now-payment.UnconfirmedUnixNanos, payment.Intent.LookupAfterNanos), minLookupDelayNanos)
	c.payments.InsertPayment(payment)
}

// schedulePayment stores a removed payment whose outcome has just been given or confirmed.
func (c *callbackRunner) schedulePayment(payment *wire.TrackedPayment) {
	now := c.metadata.LogUnixNanos
	switch {
	case payment.Outcome.IsFinished():
		payment.DueUnixNanos = payment.ChangedUnixNanos + finishedPaymentRetentionNanos
	case payment.IsResolved || payment.AnnouncedOutcome.IsAfter(payment.Outcome):
		payment.DueUnixNanos = now
	case payment.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_APPLIED:
		payment.DueUnixNanos = payment.ChangedUnixNanos + payment.Intent.ReturnPeriodNanos
	default:
		payment.DueUnixNanos = now + payment.Intent.LookupAfterNanos
	}
	// ListDueKeys relies on no key entering the index before the log time.
	payment.DueUnixNanos, payment.UnconfirmedUnixNanos, payment.Detail = max(payment.DueUnixNanos, now), 0, ""
	c.payments.InsertPayment(payment)
}

// advancePayment gives a removed payment its next outcome, and runs the callback with intent, which is in no outbox.
func (c *callbackRunner) advancePayment(payment *wire.TrackedPayment, intent *wire.Intent, outcome wire.EffectOutcome, detail string) {
	stepAdvancePayment.Record()
	kept := intent.CloneVT()
	kept.State, kept.Outcome, kept.PreviousOutcome, kept.Detail, kept.ResponseBody, kept.ReviewReasons = 0, 0, 0, "", nil, nil
	kept.Trace = nil // A later status would extend the trace by days.
	payment.Intent = kept
	intent.PreviousOutcome, payment.Outcome, payment.ChangedUnixNanos = payment.Outcome, outcome, c.metadata.LogUnixNanos
	c.schedulePayment(payment)
	c.recordEffectOutcome(intent, outcome, detail)
}

// describeReview returns the intent with which payment would go to review.
func describeReview(payment *wire.TrackedPayment) *wire.Intent {
	intent := payment.Intent.CloneVT()
	intent.PreviousOutcome = payment.Outcome
	return intent
}

// reviewPayment hands a removed payment to an operator. It has no due time until the resolution.
func (c *callbackRunner) reviewPayment(payment *wire.TrackedPayment, reasons policy.ReasonSet, detail string) {
	intent := describeReview(payment)
	payment.DueUnixNanos, payment.UnconfirmedUnixNanos, payment.Detail, payment.Intent.ResponseBody = 0, 0, "", nil
	c.payments.InsertPayment(payment)
	intent.ReviewReasons = (reasons | c.losses.FindLostHistoryReasons(intent)).ListReasons()
	c.recordEffectOutcome(intent, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, detail)
}

// resolveIntent applies an operator's outcome to an intent that needed review, and has been removed from the outbox.
// Applied and declined end the look-ups of a tracked payment, since the operator may have paid by other means.
func (c *callbackRunner) resolveIntent(intent *wire.Intent, outcome wire.EffectOutcome, note string) {
	if !intent.IsTracked() {
		c.recordEffectOutcome(intent, outcome, note)
		return
	}
	if c.finishRepeatedIntent(intent, outcome, note) {
		return
	}
	payment := c.takePayment(intent)
	if outcome == wire.EffectOutcome_EFFECT_OUTCOME_DECLINED && (payment.Outcome.IsPaid() ||
		payment.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED && payment.AnnouncedOutcome == wire.EffectOutcome_EFFECT_OUTCOME_RETURNED) {
		outcome = wire.EffectOutcome_EFFECT_OUTCOME_RETURNED
	}
	if isDeclinedByOperator(payment) && outcome.IsPaid() {
		c.losses.GetEventMarkers(intent.Gateway, intent.Key).RecordAppliedResolution()
	}
	stated := cmp.Or(payment.AnnouncedOutcome, payment.Outcome)
	payment.IsResolved, payment.AnnouncedOutcome = outcome != wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED || isDeclinedByOperator(payment), 0
	if version.EventEvidence.AppliesAt(c.metadata.Version) {
		payment.ResolutionCount++
	}
	if outcome.IsAfter(payment.Outcome) {
		c.advancePayment(payment, intent, outcome, note)
	} else {
		c.schedulePayment(payment)
	}
	if payment.IsResolved && payment.Outcome.IsFinished() && !payment.Outcome.IsPaid() {
		c.recordStatedOutcome(payment, stated)
	}
	if !payment.IsResolved { // No event has made it due during its review.
		c.payments.RemovePayment(payment)
		payment.DueUnixNanos = c.metadata.LogUnixNanos
		c.payments.InsertPayment(payment)
	}
}
