# A return can excuse a listing that omits a payment

Open. **Found by** a model tester, and shown on real processes.

**How it shows.** A gateway breaks its contract: its pages lack a payment that `payment_count` includes. Its cursor names a payment, and it returns one from an earlier page during the listing.
The count passes, and the omitted payment is not compared. `3cee434d` refused every listing whose count changed, so its hold never ended while returns continued.

**Cause.** Those answers equal the ones of a correct gateway that has returned the omitted payment before its page. Only an offset reveals on which side of the cursor a return was.

**Options.** None was built. A second reading doubles the hold, and returns during it leave the same doubt. Requiring a snapshot, or the returned keys on each page, is exact, but changes the contract.

**Test.** `TestKnownBugReturnExcusesAnOmittedPaymentUnlessPagesShift` in `internal/protocol/partition`.
