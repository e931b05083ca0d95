# A start before the archive was mounted lifted a lost deployment's bar

**Found by:** A model tester, by reading [`barred_version_runs_after_restore`](barred_version_runs_after_restore.md), and then on a real node.

**Symptom.** A node that restarted with an empty mount point committed the commands of a barred version, also after the archive was mounted. Payments stayed held.

**Cause.** An empty directory lists no lineage, which the search took for a loss without deployments. A process searches only once.

**Fix.** The search first requires the partition's last archived segment, or an accepted gap, as a write does. That also excludes an old copy.

**Cost.** About five more requests for each replica's search.

**Test.** `TestEmptyMountPointLiftsNoBar` in `internal/protocol/partition`.
