# A revocation reported success early in an even split

**Found by:** An independent model tester (`access/revocation_during_split`).

**How it showed:** `token revoke` exited with 0 half a second into a 3 to 3 split, and the other half accepted the token 50 s later.

**Cause:** The client trusted the liveness in the status, which lags by seconds.

**Fix:** It asks the nodes for their tokens, and succeeds once more than half list the revocation. Otherwise it tells each node, and fails naming
those that it cannot reach. This costs one request to each node.

**Test:** `TestRevocationSucceedsOnlyIfAMajorityOfNodesConfirmsIt` in `client`.
