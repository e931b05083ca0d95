# A lost lineage hid an epoch with one segment

**Found by** an independent model tester.

**How it showed:** After the lineage object of an epoch with one segment was deleted, `backup restore --dry-run` and `audit replay` exited with 0, and omitted the epoch.

**Cause:** A writer stores a segment and then its lineage, so a crash can leave a first segment without one. Readers took only a second segment as proof that the lineage had existed.

**Fix:** After it has read back the first segment and the lineage, the writer stores the empty object `markers/EPOCH`. Only then does the partition count the segment as archived.
Readers refuse a segment without a lineage if the marker exists. They only list markers, so the key of a marker does not matter to them.
[Epochs of earlier releases](lost_lineage_of_older_release.md) have no marker.

**Cost:** One write for each epoch of each partition.

**Tests:** `TestLostLineageOfASingleSegmentIsRefused` in `internal/process/ledger` and `TestRestoreAndReplayRefuseALostLineage` in `e2e` fail without the fix.
`TestFailedWriteOfAFirstLineageLeavesThePreviousEpochCurrent` covers the crash.
