# A cold start hides a lost deployment from a partition that has only staged it (open)

**Found by** the author of [the fix of the simpler case](late_partition_ignores_record.md), a model, by reading. A model tester showed it on real processes.

**How it shows.** One partition activates a version with `Module.Required`. Another has only staged it, has a cold start whose hold ends, and still does not activate it. Both then have a cold start, in which the first loses the activation.
The second takes commands under the barred version until the manual hold brings it the first's start. Payments are held meanwhile. In two runs it gave 10 and 11 receipts in 0.6 s, and in one none without the earlier cold start.

**Cause.** The search begins with the epoch in which the partition's kept history ends, and the record of the activation is older.

**Why it is open.** A search from the staging on would also find a deployment whose loss an operator has acknowledged, and so bar commands after each later cold start. Telling the two apart needs the time of the last manual release in the partition's state, which is a change of the protocol. That was not tried.

**Test.** `TestRecordBeforeAnEarlierColdStartBarsAStagingPartition` in `internal/protocol/partition` is the expected failure.
