# A return can excuse a listing that omits a payment

Narrowed. **Found by** a model tester, and shown on real processes.

**How it shows.** A gateway breaks its contract: its pages lack a payment that `payment_count` includes. Its cursor names a payment, and it returns one from an earlier page during the listing.
The count passes, and the omitted payment is not compared. `3cee434d` refused every listing whose count changed, so its hold never ended while returns continued.

**Cause.** Those answers equal the ones of a correct gateway that has returned the omitted payment before its page. Only an offset reveals on which side of the cursor a return was.

**Fix.** A listing whose pages have fewer payments than the first one counted is read again, once, unless a shift has shown that its cursor is an offset. Only a return of an unread payment causes that,
and it doubles the listing's time. A second reading without a return has an exact count, as in `3cee434d`.

**What is left, and why no reader can remove it.** Let every reading have a return. A gateway that omits X and returns a payment behind the cursor gives the same pages and counts as a correct one that, in the
first reading, returns X before its page, and in each later one a payment that no reading has reached. Comparing the readings' keys does not help: it yields the sum of the returns behind one cursor and ahead of the next, which
both stories share once the correct gateway also has one such payment for each reading. So a reader either accepts both, or holds a correct gateway's payments for as long as its returns continue,
which was [`returns_invalidate_listing`](returns_invalidate_listing.md). A gateway that omits a payment and does not count it was never noticed either.

**The default for that remainder.** An omitted payment matters only if it is lost. So once a hold is manual, because of its cause or because the listing shows any lost payment, nothing is excused: the lost payments that were
found are recorded, and the listing is read again until a reading has all that its first page counted, or an operator supplies a statement. That operator is needed anyway. A hold without any sign of a loss
still ends after the second reading, and logs the count and the period. A loss thus stays hidden only if the archive is an old copy, the gateway omits every one of its payments, and both readings have a return.
The cost is that a manual hold with a correct gateway, key cursors and a return of an unread payment in every reading needs a statement.

**Rejected.** Halving the period until each part has a constant count is exact, but the contract lets a gateway widen a period and does not define its ends, so a correct gateway could lose or repeat a payment at each cut.
Requiring a snapshot, or the returned keys on each page, changes the contract.

**Tests.** `TestReturnDoesNotExcuseAnOmittedPaymentIfCursorsAreKeys`, `TestReturnsExcuseNoOmittedPaymentOnceALossIsKnown`, `TestManualHoldEndsItsComparisonWithTheFirstExactReading` and `TestReturnsOfUnreadPaymentsCostOneMoreReading` in `internal/protocol/partition`.
`TestKnownBugReturnsInBothReadingsExcuseAnOmittedPayment` is the expected failure.
