# A lost claim was credited to two providers

`lost_claim_credited_to_two_providers`. **Found by** a model tester, on real processes.

**How it showed.** A restore lost a claim that was paid to P. During the hold it was resubmitted with Q, whose overpayment it recovered, so no payout needed review. P's payout stayed reserved for a claim that was now a duplicate.

**Cause.** `record_lost_claim` did not look at the member's stored claims.

**Fix.** If another provider has the ID, it sends `release_lost_claim`, which makes P's payout an ordinary overpayment. The claim is then paid once, without an operator.
Failing the send until someone reverses Q's claim was rejected: the ID would stay taken, and P's reservation with it.

**Cost.** One scan for each lost payout. P's own resubmission is a `duplicate_claim`, and needs a new ID once Q's claim is reversed.

**Test.** `TestLostPayoutIsRecoveredIfAnotherProviderHasTakenItsClaim` in `examples/claims`.
