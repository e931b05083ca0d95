# A partial outage of look-ups moved every overdue payment to review

`partial_outage_causes_reviews`. **Found by** a model tester, on real processes. No release had it.

**How it showed.** A bank answered 500 for each of 40 accepted payments, and 404 for unknown keys, for longer than `LookupAfter`. All 40 went to review as `not_confirmed`, and stayed there after the repair.
With 500 for one payment, only that one did. A bank that answered the control key with 400 caused no review. No status was wrong.

**Cause.** The control look-up used a key that no payment has, so it did not show whether the gateway can read a payment.

**Fix.** The control is another payment: a confirmed one among the next 16 of the partition, or else the last one that any partition of the node has found or failed to find, or else an unconfirmed one of the partition.
Only if there is none is it the unused key, so that a sole payment can still [go to review](failing_lookup_never_needs_review.md). The scan rotates, so a control that has begun to fail is replaced.
The last found key alone was rejected, since a new leader has none, and a bound on the failing keys, since it would keep a batch that always fails out of review for good.

**Cost.** Up to 16 rows read for each failed poll of an overdue payment. While every known payment fails, none goes to review until another one is accepted; that cannot be told from an outage.

**Test.** `TestOverdueLookupFailsAloneOnlyIfAnotherPaymentIsFound` in `internal/protocol/executor` fails without the fix.
