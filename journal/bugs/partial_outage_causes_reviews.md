# A partial outage of look-ups moves every overdue payment to review

`partial_outage_causes_reviews`. **Found by** a model tester, on real processes. No release had it. **Open.**

**How it showed.** A bank answered 500 for each of 40 accepted payments, and 404 for unknown keys, for longer than `LookupAfter`. All 40 went to review as `not_confirmed`, and stayed there after the repair.
With 500 for one payment, only that one did. A bank that answered the control key with 400 caused no review. No status was wrong.

**Cause.** The control look-up uses a key that no payment has, so it does not show whether the gateway can read a payment.

**Options, neither built.** A bound on the failing keys would keep a batch that always fails out of review for good. The last key that the gateway has found is a better control,
but a new leader has none, and that key can begin to fail too.

**Test.** `TestKnownBugPartialOutageCausesReviews` in `internal/protocol/executor`.
