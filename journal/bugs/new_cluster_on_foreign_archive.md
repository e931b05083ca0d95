# A new cluster overwrote the identity of another cluster's archive

`backup/new_cluster_on_foreign_archive`. **Found by:** An independent model tester, on fc25118.

**Symptom.** After one start of a second cluster with the same `--archive`, the first stopped archiving, and could be
neither restored nor replayed.

**Cause.** Every first start wrote `ledger/identity` without looking, and the object named no cluster.

**Fix.** The identity holds the first cluster's ID and is written only if absent (`internal/process/ledger/identity.go`).
Segments, restore markers and `--new-archive` check it. With an older release's empty identity, a first segment needs a
lineage with its own founding membership, or no lineage at all. A node that finds a foreign archive at its first start
exits with an error.

**Cost.** None: the identity was already read for each segment.

**Test.** `TestNewClusterRefusesAnArchiveInUse` fails without the fix; `TestArchiveOfAnotherClusterReceivesNothing`
covers empty identities. The script passes.

**The race.** Two new clusters could both find no identity. Each now writes `founders/owner-CLUSTER`, lists those claims, and exits if there is another. `TestOnlyOneOfTwoNewClustersGetsAnEmptyLocation` covers it.
