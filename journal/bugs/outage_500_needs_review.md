# An outage with status 500 moved payouts to review

`effects/outage_500_needs_review`. Found by: an independent model tester.

**How it showed.** 17 of 400 payouts, those in flight when the outage began, needed review.

**Cause.** A faster call that overlapped the failed one, and succeeded before the outage, counted as evidence that the gateway works.

**Fix.** Evidence is a call that started after the previous failure ended, and for a send only a send. A failure also stops being the intent's own once new intents fail with no success since.
The rule alone left 13 intents pending in `TestFailingIntentsOfOneEntityDoNotFillTheWindow`, whose last success overlaps them. So an overlap still counts if another intent of the same entity has failed by itself with that status.
An intent that fails by chance just before an outage with the same status, on a node that then has no new intent, cannot be told from one that fails by itself.

**Cost.** Failing intents can stay pending for longer before their review.

**Test.** `TestCallsInFlightAtTheStartOfAnOutageDoNotReachReview` and `TestFailureJustBeforeAnOutageDoesNotReachReview` fail without the fix. The script now has 0 reviews.
