# Restores misjudged which earlier restore had served

**Found by:** An independent model tester (`backup/aborted_restore_hides_earlier_cut`), who also gave the second and third case as leads.

**How it showed:**

1. A restore with `--until` served, and was lost before it archived. One node of a second restore ran briefly. A third restore revived
   all 200 discarded commands.
2. One partition of a stale restore had its cold start, and archived that epoch. The cluster never served, but its epoch outranked
   the original's history, and the newest backup was refused for an epoch mismatch.
3. A restored cluster served after a forced recovery, or with nodes that had started empty (`backup/empty_restored_nodes_bind_no_cut`), and was lost before it archived.
   The next restore revived what it had discarded.

**Cause:** Nothing recorded that a restored cluster had served. Readers guessed it from the number of started nodes, from any lineage, and
only for the newest marker.

**Fix:** A restored node neither answers nor archives until the archive has `founders/CLUSTER/serving`. The first node that knows a leader of
every partition writes it, however the cold starts came about. An abandoned restore thus has no lineage, and a restore takes the cut of the newest
marker with that record.

**Cost:** Each node of a restored cluster must learn of the record, from the archive or [a peer](added_node_needs_archive.md), before it is ready. It keeps that in `nN.json.served`.

**Test:** `TestSecondRestoreKeepsTheCutOfAnUnarchivedFirst` has the first case, and `TestRestoreCountsExactlyIfItHasServed` the others. All three fail without the fix.
