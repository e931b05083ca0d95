# Expiry deleted the row of a pending payment

`expiry_deletes_row_awaiting_payment`. **Found by** a model tester, on real processes.

**How it showed.** During a gateway outage, an invoice expired. The bank then paid, and no row booked it.

**Cause.** Keeping the row was left to the module, which cannot ask for the intents of an entity.

**Fix.** From protocol 5, an intent records the earliest row time that its callback may need, and its entity keeps the rows from that time on. A stuck review therefore delays the expiry of its entity. [Checked expiry](../checked-expiry.md) has the design and its cost.

**Test.** `TestRowStaysWhileAPaymentOfItsTimeIsUnfinished`, `TestDependentStaysWhileItsEntityAwaitsAPayment` and `TestKeptDependentStaysWhileThePaymentThatEndsItIsUnfinished` in `internal/core`.
