# A superseded cluster served again during an archive outage

`contracts/superseded_cluster_revives`. **Found by:** An independent model tester, on fc25118.

**Symptom.** The service unit kept restarting the stopped original. When its archive mount dropped, it served, and a
retry of its command ran again on the restored cluster.

**Cause.** The verdict was not stored, and an unreadable archive counts as no restore.

**Fix.** A superseded node writes `nN.json.superseded` durably, and refuses to start with it. The file names the
cluster, because a restored node may take over the config's path. The periodic check also lost its timeout of 3 s, under
which a slow archive took segments but never stopped the node.

**Cost.** None. A node that was down from before the restore until the outage has never seen the marker; see K1.

**Test.** `TestRestoredNodeServesOnlyAfterTheOriginalHasStoppedForGood` (e2e/restore_lineage_test.go), step `the
original loses its mount`, fails without the fix. The script passes.
