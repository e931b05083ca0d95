# A lost payout barred another tenant's claim with its ID

`lost_payout_bars_shared_id`. **Found by** the model that fixed [`tenant_squats_ids`](tenant_squats_ids.md), from reading.

**How it showed.** Two tenants shared a claim ID, and a restore lost a payout of only one. The other got `duplicate_claim` when it submitted or replaced its own claim.

**Cause.** A payout does not show whether a tenant has submitted its claim, so it counted as a service's, which no other provider may repeat.

**Fix.** A tenant's claim takes the ID, and sends `release_lost_claim`, as if it had come before `record_lost_claim`. The lost payout is then an ordinary overpayment. Its claim is payable again only if it is resubmitted,
and the usual rule judges that: a tenant's is accepted, and a service's is a duplicate.

**Rejected.** A flag in the payout's body would be exact. But the bank would have to accept it, and a claim that is resubmitted with another kind of token would have another body under the same key.

**Cost.** A tenant can take the ID of a service's lost claim until that is resubmitted, as it can that of a new one. Its payout has the lost one's subject, and so needs review.

**Tests.** `TestLostPayoutDoesNotBarTheClaimOfAnotherTenant` and `TestLostClaimThatAnotherTenantRepeatsIsPayableOnce` in `examples/claims` fail without the fix.
