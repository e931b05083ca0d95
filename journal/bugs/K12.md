# quorate check failed on a moved replica, and accepted any too_old

**Found by:** A developer's run, listed by an independent model tester (`K12`).

**How it showed:** On 300 machines `quorate check` exited with 1, after asking a node for a root until its timeout (cluster-runs.md). That run cannot
be repeated on one machine. Its other checks passed and no node logged a divergence, and the test below shows the same failure with no fault in the
cluster, so it was the checker's bug.

**Cause:** The checker read each partition's replicas once, and placement by load then moved one. Separately, it accepted `too_old` for any command
without a receipt.

**Fix:** `ReadRoots` reads the replicas again after a failure. The final count may then exceed the number of replicas, so it is a lower bound; every
current replica must still answer, and all roots must be equal. `too_old` is a violation unless the ID has expired or is no later than the latest
fence. That does not catch a wrong `too_old` before the run's last cold start.

**Test:** `TestReadRootsFollowsAReplicaThatHasMoved` and `TestTooOldNeedsAFenceOrAnExpiredID` in `internal/verify/checker`.
