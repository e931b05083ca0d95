# A lost `pause_job` beside a lost payment had no evident way to end the hold

**Found by** a model tester, acting as a new operator.

**How it showed.** `effects release` failed because the decision was open. `effects acknowledge --all` failed because the payment had not been offered to its module, and advised the release.
The console also showed 7 payments and 5 decisions as "12 lost payments".

**Cause.** No handler runs while a decision is open, and an acknowledgement is all or nothing. Only the decision's own key worked, and no message named it. Both kinds of record shared one counter.

**Fix.** `effects acknowledge --decisions` closes only the open decisions, and both errors name it. From protocol 6, the decisions have a counter of their own.

**Tests.** `TestLostPauseBesideALostPaymentHasOneWayOut` in `e2e`, and `TestLostDecisionsAreCountedApartFromLostPayments`.
