# At the token limit, a revocation was never replicated

**Found by:** An independent model tester (`operations/token_limit_blocks_revocation`).

**How it showed:** 35 s after the control group had returned, two of three nodes still accepted a token that was revoked without it.

**Cause:** Since lost_admin_token.md, a node sends its config's token in the same request as its revocations. A full cluster refused the whole
request.

**Fix:** New tokens go in a request of their own, which also works with a leader of an earlier release.

**Test:** `TestRefusedTokenHoldsBackNoRevocationOrExpiry` in `internal/process/daemon`.
