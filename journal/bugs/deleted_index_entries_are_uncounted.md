# The deletion of index entries counted toward no limit

**Found by** [a review of indexes](../indexes-review.md) as a stall of 3 s. A model tester then deleted 7,000 rows with 1,000 entries each in one command
(`indexed_deletion_crashes_every_start`): every replica ran out of memory, again at each start.

**Cause.** A run was charged for the entries that it adds. Those that a write removes depend on the previous row, which the run need not have read.

**Fix.** From protocol 5, a run is rejected once the rows that it replaces count as over 100,000 entries, and every changed entry is charged to the log entry's
budget. An index that no active version declares is dropped if it outgrows that. [The options](../oversized-entries.md) have the reasons and the remaining cases.

**Cost.** One more read for each write to an indexed table of the last declared entity. A run can write 100 rows with an indexed list outside that entity.

**Test.** `TestRunCannotRemoveUnboundedIndexEntries`, `TestRemovedIndexEntriesSpendTheBudgetOfTheLogEntry` and `TestRetiredIndexIsDroppedRatherThanMaintainedWithoutBound`
in `internal/core`, and `TestHarnessLimitsTheIndexEntriesThatARunRemoves` in `sdk/sdktest`.
