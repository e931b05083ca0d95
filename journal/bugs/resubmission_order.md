# Lost claims that were resubmitted in another order were overpaid unnoticed

`backup/resubmission_order`. Found by: an independent model tester.

**How it showed.** Of two lost claims, the first had met the deductible. Resubmitted in the other order, they made the bank pay 20,000 cents, and the ledger showed 10,000.

**Cause.** `AcceptLostPayout` booked nothing. It relied on a resubmission under the same key, but a claim that pays 0 emits none.

**Fix.** The handler books the payout as settled and overpaid, also for a provider whose registration was lost. The amount is reserved for its own claim: if another claim recovered it,
the resubmitted one would need a second key. `PayClaim` offsets it and emits nothing. If the claim was resubmitted first, its callback offsets it. A shortfall becomes a failed payout, and a surplus an ordinary overpayment.

**Cost.** Up to two more row reads for each claim of a provider with lost payouts. A lost claim that is never resubmitted stays an overpayment that no other claim recovers.
The fix is in the module, so it needs a deployment. An earlier version would book such a payout twice, so a rollback to one is refused.

**Test.** `TestLostClaimsResubmittedInAnotherOrderAreNotPaidAgain` and `TestLostPayoutIsBookedOnceWheneverItsClaimIsResubmitted` fail without the fix. The script now has 10,000 cents paid.
