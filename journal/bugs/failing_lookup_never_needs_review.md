# A payment whose look-ups always failed never went to review

`failing_lookup_never_needs_review`. **Found by** a model tester, by reading.

**How it showed.** If the gateway answered one key with status 500 for good, its payment stayed unconfirmed. The alert `QuoratePaymentsUnconfirmed` fired, but only a review can be resolved, so its module never got its next status.

**Cause.** Every failure was taken for an outage.

**Fix.** After `LookupAfter`, a failed look-up alternates with three of [another key](partial_outage_causes_reviews.md). Four failures around three answers mean a review, from protocol 5.
A plain deadline was rejected, since a long outage would send every payment to review. The answers for other payments were rejected as evidence, since a partition may have no other.

**Cost.** One more call for each overdue payment in an outage. A gateway that fails at random causes a needless review in at most 1 of 128 polls, and only of a payment that is already overdue.
If the gateway cannot state `not_found`, the payment still waits.

**Test.** `TestOverdueLookupFailsAloneOnlyWhileAnotherKeyIsAnswered` in `internal/protocol/executor`, and `TestPaymentWhoseLookupFailsAloneNeedsReview` in `internal/core`.
