# A retry ran on both the original and the restored cluster

`backup/retry_runs_on_both_clusters`. **Found by:** An independent model tester, on fc25118.

**Symptom.** The original served for up to 5 s after the restored cluster started. 160 of 463 commands that it
acknowledged ran again when retried on the restored one.

**Cause.** The restored cluster's fence lay 1.5 s after its cold start, before the original's next check of the archive.

**Fix.** At its first start a restored node records the restore, and waits for one poll and two check timeouts before it
starts its replicas, so the fence follows the original's stop. The file `RESTORED` in the data directory marks that
start. A longer fence was rejected: it changes the epoch's leaf, and so breaks replay.

**Cost.** A restored cluster serves 11 s later.

**Test.** `TestRestoredNodeServesOnlyAfterTheOriginalHasStoppedForGood` (e2e/restore_lineage_test.go), step `beside the
original`, fails without the fix. The script gets `too_old` for 398 of 398 retries.
