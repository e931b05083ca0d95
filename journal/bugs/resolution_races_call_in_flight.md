# An intent could be declined while its send was in flight

**Found** by a model tester. A bank took 25 s to apply a send. After a change of credential and of leader, the intent needed review at once. The operator found no payment,
declined it and reissued it, and the bank paid twice. Only the manual said to wait.

**Cause.** The executor proposed a review without regard to earlier sends.

**Fix.** The intent stays pending until the `Not-After` of every send with an unknown outcome has passed, plus 1 s for clocks. For a send of an earlier leader, that is the start of
the term, plus the send lease, plus the longest logged `request_timeout`. It needs no protocol version. Refusing or delaying the resolution instead was rejected: a command that
waits and then succeeds still acts on records that were read too early.

**Cost.** Such a review appears up to `request_timeout` plus 3 s later.

**Test.** `TestNoReviewBeginsWhileASendCanTakeEffect`. `TestIntentThatFailsAWholeBulkCallIsIsolated` had required the early review, and now requires the wait.
