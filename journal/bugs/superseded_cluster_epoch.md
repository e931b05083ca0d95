# A superseded cluster displaced its successor in the archive

`backup/superseded_cluster_epoch`. **Found by:** An independent model tester, on fc25118.

**Symptom.** The original booted without its archive mount after a restore, and archived a new epoch when the mount
returned. The restored cluster's backups were then refused, and a roll-forward kept 1 of 101 archived deposits.

**Cause.** Readers chose a partition's history by the greatest epoch ID, which is wall-clock time. Writers never looked
at the restore markers.

**Fix.** A lineage names its cluster, and every reader orders by restore time, then epoch
(`internal/process/ledger/selection.go`). A lineage of an older release inherits the cluster of one with the same founding
membership, or else that of the last marker before its first epoch. A writer checks the markers before an epoch's first
segment. A restore gives its cluster a time after every recorded one.

The roll-forward had a related fault: a batch of a discarded epoch could count as caused once a later epoch of its
sender reused the sequence numbers. It is now compared with the sender's channel at the end of its own epoch.

**Cost.** Selecting a history reads one object for each epoch of the partition. An epoch's first segment costs one more
listing.

**Test.** `TestReturningOriginalDoesNotDisplaceItsSuccessor` (e2e/restore_lineage_test.go) fails without the fix.
`TestRestoredClusterOutranksALaterEpochOfTheOriginal` covers lineages without a cluster ID. The script keeps 101 of 101.

The `restore` fault of `quorate check` now ends with the same steps, and a further restore without a new backup. Built on
the code before the fix, it fails with the refused backup. One earlier run on that code, in which the original resumed
instead, left 9 payouts of a provider unsettled; its data was not kept, and five runs like it passed.
