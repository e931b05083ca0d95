# A provider can take another's claim ID

`tenant_squats_ids`. **Found by** a model tester.

**How it showed.** One clinic submitted and reversed claims under another's next IDs for a member, whose own were then `duplicate_claim`.

**Cause.** A member's claims are keyed by `claim_id` alone.

**Open.** The module's contract makes a member's ID a duplicate with any provider, and `get_claim` names no provider. Three designs were worked out on paper, and none was built:

| Design | Why not |
|---|---|
| Key by provider too | A service that resubmits a claim with a corrected provider pays it twice. |
| Do so only for a caller with a tenant | The keys of payouts already depend on the provider, but the booking of lost payouts assumes one provider for each ID. It reserves nothing for a lost claim whose ID another has, because that claim cannot return. With shared IDs it can, after another claim has recovered its payout. `GetCaller` also makes the module undeployable below protocol 4, where the simulator deploys it. This design needs a model of lost history with shared IDs first. |
| Free the ID of a reversed claim | The first clinic need not reverse its claim. |

**Test.** `TestTenantsDoNotShareTheClaimIDsOfAMember` in `examples/claims` is an expected failure.
