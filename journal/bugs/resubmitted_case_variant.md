# A lost claim was paid again in another letter case

`backup/resubmitted_case_variant`. Found by: an independent model tester.

**How it showed.** The lost claim `CLM-1A` was resubmitted as `clm-1a`, or with another provider. The bank paid 20,000 cents, and the ledger showed 10,000.

**Cause.** A payout's key has the exact claim ID and the provider, and the lost payout was not booked.

**Fix.** The lost payout is [booked](resubmission_order.md), and indexed by its claim ID in upper case. `PayClaim` offsets it in any letter case.
If the variant came first, the handler finds it among the provider's claims and returns `ReplacesEarlier`, so its held payout needs review (protocol 3).
`TestLostPayoutMayReplaceThatOfItsClaimInAnotherLetterCase` fails without that.

**Cost.** One row for each lost payout.

**Test.** `TestLostClaimResubmittedInAnotherLetterCaseIsNotPaidAgain` fails without the fix. The script now has 10,000 cents paid.

**Another provider.** A lost-payment handler may access only the provider, so it sends `record_lost_claim` to the member. `submit_claim` then rejects that claim with another provider as `duplicate_claim`.
This costs every claim one more declared read. `TestLostClaimOfAnotherProviderIsADuplicate` fails without it, in the single module and in the three.

**Another provider, before that send.** Such a claim was still paid again. Its intent belongs to another entity, and no handler can withdraw one.
The lost-payment handler now returns `SubjectFields`: the member and the claim. Matching marks a hash of their values on every partition, and an intent with the same values under another key needs review.
The mark is permanent, so it does not race with the send. Declining all held intents was rejected: a reissue would pay them all the same.

That costs one row for each lost claim on each partition, and from then on parsing each payout's body once more.
`TestLostClaimResubmittedForAnotherProviderBeforeMatchingIsNotPaidAgain` fails without it, on real processes.

**One partition's loss.** The other provider's partition had no hold unless it had a cold start itself. From protocol 3, a partition also holds its payments once it has logged a peer's cold start,
which precedes that peer's first command. So one partition's cold start stops all payments until every partition serves and is matched. `TestColdStartOfOnePartitionHoldsThePaymentsOfItsPeers` fails without it.
