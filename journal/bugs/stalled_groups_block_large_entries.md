# Groups that could not commit blocked a node's other large entries

**Found by** a model, by reading [the fix](many_partitions_crash_loop.md) that caused it. Shown in a test of the store, not on real processes.

**Cause:** No permit was granted while 128 MiB of executed entries waited for their commit, and that wait has no bound.

**Fix:** At that size no group begins an uncommitted entry, and permits are granted again once the charges have not changed for 1 s.

**Cost:** Uncommitted entries that were already waiting for a permit can then exceed the 128 MiB, by four entries a second and at most one for each partition.

**Test:** `TestGroupsThatCannotCommitDoNotBlockOtherLargeEntries` and `TestEachChargeAboveTheLimitRestartsTheReleaseTimeout`.
