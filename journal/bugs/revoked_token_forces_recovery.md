# A revoked token forced a recovery

**Found by:** An independent model tester (`contracts/revoked_token_forces_recovery`).

**How it showed:** A cut-off node without a token lease accepted `force-recovery` from an admin token that the other side had revoked.

**Cause:** The route was exempt from the lease, because it may be what brings the control group back.

**Fix:** Without a lease, the request also needs an HMAC of its token under `cluster_secret`. `cluster recover` reads that from a node's config.
Allowing only the config's own token was rejected: that is the initial one, which can leak and be revoked too. The script now gets 503. The cost is
that an operator needs a node's config for such a recovery.

**Test:** `TestNodeWithoutTokenLeaseAllowsOnlyMonitoringAndRecovery` in `internal/process/server`, which had required the exemption.
