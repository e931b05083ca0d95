# A second restore undid a first one that had not archived

`backup/unarchived_restore_is_undone`. **Found by:** An independent model tester, on 14e2085.

**Symptom.** A cluster restored with `--until` was lost during an archive outage. The next restore revived 200 discarded
commands, and called 20 lost receipts valid.

**Cause.** Only each partition's first lineage recorded the cut of a restore.

**Fix.** The restore marker, which precedes any service, holds the cut. A partition without a lineage of that cluster is
rolled forward only to it, and a backup beyond it is refused. A replay still verifies the discarded entries.

**Cost.** None.

**Test.** `TestSecondRestoreKeepsTheCutOfAnUnarchivedFirst` (e2e/restore_lineage_test.go) fails without the fix.
The script's bucket never recovers, so its second cluster now rightly waits to write its marker. With the bucket repaired
after the first cluster's loss, the script passes.
