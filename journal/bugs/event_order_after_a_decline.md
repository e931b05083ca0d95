# After an operator's decline, an acceptance alerted nobody, and an overtaken settlement did

**Found** by a model tester, by reading; reproduced in tests of the state machine. `accepted` got 204 or 404, although the gateway was about to pay what the module paid again.
`returned` and then `applied` asked the operator to book a payment that had come back.

**Cause.** Only `applied` contradicted a decline, and nothing recorded the other events.

**Fix.** `accepted` needs review once, and `resolve applied` of that review stands for the settlement's. A status that the gateway has stated before or after the decline marks the earlier ones as obsolete,
unless a resend or lost history can have given the key another execution. `resolve accepted` of such a review no longer clears the operator's decline, which would hide the settlement.

**Cost.** Up to two small rows for such a payment. One that was declined below protocol 5 has none, so its late acceptance needs review once.

**Tests.** `TestAcceptanceOfADeclinedPaymentNeedsReviewAndSoDoesItsSettlement`, `TestOvertakenEventOfADeclinedPaymentNeedsNoReview`, and their neighbours.
