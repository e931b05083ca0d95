# `token revoke` always failed behind a load balancer

**Found by:** An independent model tester (`operations/revoke_through_balancer`).

**How it showed:** On a healthy cluster, the command exited with 1 if it could not reach the nodes' own URLs, although every node refused the token.

**Cause:** The fix of revocation_during_split.md had the client ask each node itself.

**Fix:** The serving node asks its peers, and answers `complete` (revoked_token_after_split.md). The client asks the nodes only without that.

**Test:** `TestCompleteRevocationNeedsOnlyOneReachableNode` in `client`.
