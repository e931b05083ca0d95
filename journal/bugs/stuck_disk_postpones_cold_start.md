# One stuck disk postponed a necessary cold start without end

**Found by** a model, by reading [the fix](disk_stall_cold_start.md) that caused it. Shown in a test of the replicas, not on real processes.

**Cause:** With two of five machines rebooted and a third's disk stuck, an election looked possible, but its time was never counted.

**Fix:** The time also counts while the machines without a pending write are a cold start's quorum.

**Test:** `TestOneStuckDiskDoesNotPostponeANecessaryColdStart`.
