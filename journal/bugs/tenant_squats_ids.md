# A provider can take another's claim ID

`tenant_squats_ids`. **Found by** a model tester.

**How it showed.** One clinic submitted and reversed claims under another's next IDs for a member, whose own were then `duplicate_claim`.

**Cause.** A member's claims were keyed by `claim_id` alone.

**Fix.** A claim records whether its provider submitted it as a tenant. Two such claims of different providers may share an ID; the later one is stored in `shared_claims`,
and its provider's row names that table for expiry. Both forms of the module use `adjudication.ClaimStore`.

| Design | Result |
|---|---|
| Key by provider | Not built: a service that resubmits a claim with a corrected provider pays it twice. |
| Do so if the present caller is a tenant | Not built: a clinic repeats a claim that a service has filed under the wrong provider. |
| Do so if the stored claim is a tenant's | Not built. It ends all squatting, but a claim that a clinic sends both itself and through a service, under two provider IDs, is paid twice. |
| Do so if both are | Built |

**Wrong guess.** The booking of lost payouts was thought to need a change, since it ends the reservation of a lost claim whose ID another provider has, and that claim can now return.
It needs none: the payout becomes an overpayment, and what other claims have recovered is owed again under a reissue's key. [A lost payout](lost_payout_bars_shared_id.md) needed another rule.

**Cost.** A claim of 5 lines without a caller takes 147,235 fuel instead of 144,130, and an instance 4.98 MB instead of 4.46 MB. A tenant's claim with a shared ID has an undeclared read, and so a second attempt across partitions.
The module needs protocol 4, so the simulator's expiry seeds that begin at protocol 1 deploy it after their upgrade.

**A later claim without a tenant.** The requests of that attack have the form of one claim that is sent twice under two providers, so only their content can tell them apart.
The later claim is now a duplicate only if the tenant's is not reversed, and has its service date and billed total. To bar it, a tenant must know that claim in advance, and stay paid for it.
A correction of both the provider and the content is paid beside the original unless that is reversed, as it already was between two tenants. `get_claim` without a provider prefers the claim without a tenant, or the service would read the tenant's.
The first form of this rule compared the date that expiry uses, which is the latest of any revision. A claim whose date had been corrected to an earlier one was thus paid again; the model had never changed a date. The second kept both dates, but still compared only the current total, so a copy of the original was paid after any correction of the amount.
The row now keeps each billed total, and its date is an upper bound: the fifth release's module can move a date back without a trace. A row without a complete history bars its ID, as that release did.
Barring the ID of every replaced claim would have let one replacement restore the attack, and so would a history that overflows; the 101st change of a total is therefore rejected. [One gap](rollback_hides_claim_revision.md) remains.
An unused ID costs what it did: the new reads follow only a used ID or a summary's flag.

| Rule for a tenant's claim and a later one without a tenant | Result |
|---|---|
| A duplicate only if the service dates are equal | The tenant guesses the date, and a correction of both provider and date is paid twice. |
| Only if date and amounts are equal | Built, and then widened to every revision. It ends the attack, but a correction of the provider and one line needs a reversal first. |
| The later claim reverses the tenant's | Nothing is payable twice, but two honest claims that share an ID take one provider's money without a rejection. |

Command IDs stay shared: a UUIDv7 has random bits that another tenant cannot predict, and scoping them would let a retry with another token run twice.

**Tests.** In `examples/claims`: `TestTenantsDoNotShareTheClaimIDsOfAMember`, which was the expected failure, `TestSharedClaimIDsFollowTheModelThroughExpiry` and `TestLostClaimWithASharedIDIsPaidOnce`.
`TestTenantCannotTakeTheClaimIDOfACallerWithoutATenant` and `TestServiceCannotRepeatTheClaimOfATenantUnderAnotherProvider` cover a later claim without a tenant.
