# A cold start hides a lost deployment from a partition that has only staged it

**Found by** the author of [the fix of the simpler case](late_partition_ignores_record.md), a model, by reading. A model tester showed it on real processes.

**How it shows.** One partition activates a version with `Module.Required`. Another has only staged it, has a cold start whose hold ends, and still does not activate it. Both then have a cold start, in which the first loses the activation.
The second takes commands under the barred version until the manual hold brings it the first's start. Payments are held meanwhile. In two runs it gave 10 and 11 receipts in 0.6 s, and in one none without the earlier cold start.

**Cause.** The search began with the epoch in which the partition's kept history ended, and the record of the activation was older.

**Fix.** If a staged version bars the active one, the search has no lower bound. Of the deployments before the partition's own loss, it keeps only those of such staged versions. Nothing that is logged or stored changes.

**Cost.** The partition cannot tell an acknowledged loss from a new one. If an operator has acknowledged the loss of an activation whose staging is kept, the module's commands are refused during the hold of each later cold start.
That ends with the hold (after 6 s in one run on real processes), and for good with a version that has or drops the names. While such a version is staged, the search also reads the discarded segments of all earlier losses, and commands wait for it.

**Not built.**
- The time of the last manual release as the lower bound. It needs a new replicated field, and still misses an activation that precedes an unrelated manual release and is lost afterwards.
- The wider search only after an accepted loss or a restore. The staging partition has an ordinary cold start in this case.

**Test.** `TestRecordBeforeAnEarlierColdStartBarsAStagingPartition` in `internal/protocol/partition` fails without the fix. `TestStagedVersionBarsDuringEachLaterHoldUntilADeployment` shows the cost and its two ends,
and `TestStagedVersionRevivesNoBarOfAnotherVersion` the filter. One [existing assertion has changed](../changed-tests.md#the-bar-of-a-staged-version). On real processes, the partition gave 12 receipts without the fix and none with it.
