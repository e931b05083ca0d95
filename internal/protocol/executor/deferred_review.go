package executor

// An operator decides a review by the gateway's records, and those are incomplete while a send can still take effect. So an intent
// stays pending, where no resolution applies, until the Not-After of its last possible send has passed. Delaying the resolution
// instead would still act on records that were read too early.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/policy"
)

// notAfterMargin covers the difference between the clocks of a sender, of this node and of the gateway.
const notAfterMargin = time.Second

// deferredReview is a delivery that makes no further call.
type deferredReview struct {
	delivery *delivery
	reasons  policy.ReasonSet
	detail   string
}

// computeInheritedDeadline returns the delivery.sendDeadline of the intents of state that an earlier executor may have sent.
func (w *window) computeInheritedDeadline(state *wire.OutboxState) time.Duration {
	now, takeoverTime := w.executor.now, w.executor.outbox.GetTakeoverTime()
	loggedTimeout := state.GetLongestRequestTimeout(now.unixNanos - int64(now.elapsed-takeoverTime))
	return takeoverTime + SendLeaseDuration + max(loggedTimeout, time.Duration(w.limiter.gateway.RequestTimeout)) + notAfterMargin
}

// requestReview hands d to an operator once no send of it can take effect.
func (w *window) requestReview(d *delivery, reasons policy.ReasonSet, detail string) {
	w.releaseBody(d)
	d.body = nil
	if review := (deferredReview{d, reasons, detail}); !w.tryReview(review) {
		w.deferredReviews = append(w.deferredReviews, review)
	}
}

// proposeDueReviews needs no open gate, since it makes no call.
func (w *window) proposeDueReviews() {
	if now := w.executor.now.elapsed; len(w.deferredReviews) > 0 && now >= w.nextReviewTime {
		w.deferredReviews, w.nextReviewTime = slices.DeleteFunc(w.deferredReviews, w.tryReview), now+tickPeriod
	}
}

// tryReview reports whether it has proposed review, with every other reason that the operator must know before a resolution.
func (w *window) tryReview(review deferredReview) bool {
	d := review.delivery
	if w.executor.now.elapsed < d.sendDeadline {
		return false
	}
	reasons := review.reasons | w.collectHistory(d, w.scopes.current).FindSendBlockers()
	w.limiter.logger.Warn("intent needs review", "key", d.key, "reason", reasons.Describe(review.detail))
	w.resolveDelivery(d, &verdict{outcome: wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, reviewReasons: reasons, detail: review.detail})
	return true
}
