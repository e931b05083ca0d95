# The manual hold tells an operator to resend a paid intent

`paid_intent_is_listed_for_resend`. **Found by** a model, from reading the code, and reproduced in a test of one partition.

**How it showed.** At a gateway without `lookup_url`, a paid intent went to review with only the reason `manual_hold`. The manual resends those in bulk, which pays again once the key has expired.

**Cause.** The hold relied on a look-up in two cases. A fetched listing marked no pending intent as paid, although a statement did. And an intent that was paid, without an answer, over a minute before the loss was outside the listed period.

**Fix.** A manual hold marks every listed pending intent. Without a look-up, its period begins with the oldest pending intent.

**Test.** `TestPaidIntentHasAnotherReasonThanTheHoldAtAGatewayWithoutALookUp` in `internal/protocol/partition` fails without the fix.
