# A repeated payment reached its module after a change of leader

`repeated_payment_reaches_module`. **Found by** a model developer, from reading the code. Shown in a unit test, not on real processes.

**How it showed.** A comparison had one key twice, and its pass ended right after it had recorded the payment. The next leader's listing had the key once, as when only a supplied statement shows the repeat.
The record went to the module's lost-payment handler instead of waiting for an operator.

**Cause.** The record got the detail that marks a repeat only in a later step.

**Fix.** The record has that detail from its first commit.

**Test.** `TestRepeatedPaymentOfAnInterruptedPassReachesNoModule` in `internal/protocol/matching` fails without the fix.
