# A second restore undid a first one that had not archived

`backup/unarchived_restore_is_undone`. **Found by:** An independent model tester, on 14e2085.

**Symptom.** A cluster restored with `--until` was lost during an archive outage. The next restore revived 200 discarded
commands, and called 20 lost receipts valid.

**Cause.** Only each partition's first lineage recorded the cut of a restore.

**Fix.** The restore marker, which precedes any service, holds the cut. A partition without a lineage of that cluster is
rolled forward only to it, and a backup beyond it is refused. A replay still verifies the discarded entries.

**Cost.** None.

**Test.** `TestSecondRestoreKeepsTheCutOfAnUnarchivedFirst` (e2e/restore_lineage_test.go) fails without the fix.
The script's bucket fails every write after the marker, so its cluster now rightly waits. With the outage moved to after
the nodes' start, and ended at their loss, the script passes. See also aborted_restore_discards_history.md.
