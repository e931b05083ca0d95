# A provider can take another's claim ID (fixed between tenants)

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

**Open** for a claim that a token without a tenant submits after another provider's tenant has used its ID. The requests of that attack equal those of one claim that is sent twice under two providers,
so no rule can accept the first and refuse the second. Whatever their content, the fourth release's manual makes the second request a
`duplicate_claim`, "in any letter case and with any provider", and a service may rely on that to correct a provider. So a rule that accepts any such request pays some claim twice, and the attack needs only one that is refused.
A field in which the service states that the ID is the provider's own would be compatible, but protects no present caller, and the provider's own token already does that.
A second model looked for a rule in the claims' content or in their order, and built none:

| Rule for a tenant's claim and a later one without a tenant | Why not |
|---|---|
| A duplicate only if the service dates are equal | The tenant guesses the date, and a correction of both provider and date is paid twice. |
| Only if date and amounts are equal | It ends the attack, but a correction of the provider and one line is paid twice. |
| The later claim reverses the tenant's | Nothing is payable twice, but two honest claims that share an ID take one provider's money without a rejection. |

Command IDs stay shared: a UUIDv7 has random bits that another tenant cannot predict, and scoping them would let a retry with another token run twice.

**Tests.** In `examples/claims`: `TestTenantsDoNotShareTheClaimIDsOfAMember`, which was the expected failure, `TestSharedClaimIDsFollowTheModelThroughExpiry` and `TestLostClaimWithASharedIDIsPaidOnce`.
`TestTenantCannotTakeTheClaimIDOfACallerWithoutATenant` is the expected failure now.
