# A provider can take another's claim ID

`tenant_squats_ids`. **Found by** a model tester.

**How it showed.** One clinic submitted and reversed claims under another's next IDs for a member, whose own were then `duplicate_claim`.

**Cause.** A member's claims are keyed by `claim_id` alone.

**Open.** The module's contract makes a member's ID a duplicate with any provider, and `get_claim` names no provider. Three designs were worked out on paper, and none was built:

| Design | Why not |
|---|---|
| Key by provider too | A service that resubmits a claim with a corrected provider pays it twice. |
| Do so only for a caller with a tenant | It is safe, since the keys of payouts already depend on the provider. But `GetCaller` makes the module undeployable below protocol 4, where upgrades and the simulator deploy it. It can be done once they no longer do. |
| Free the ID of a reversed claim | The first clinic need not reverse its claim. |

**Test.** `TestTenantsDoNotShareTheClaimIDsOfAMember` in `examples/claims` is an expected failure.
