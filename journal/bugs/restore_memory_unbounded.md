# A restore's memory grew with the backup

`restore_memory_unbounded`. **Found by** a model reviewer, from the manual and the code. It was not shown on real processes.

**Cause.** The command and each node held the entries of all partitions after their snapshots. Each core loaded a group, with four parts of 8 MiB in flight.
A state that was not in a step never evicted its rows, an oversized entry did not spill, and the collector could double the heap.

**Fix.** The partitions share 128 MiB for those entries, and read the rest from their parts again. A store loads eight groups at a time, evicts the rows of idle states after each step,
spills unless it is a scratch store, and has the [budget of a node](../node-memory-budget.md).

**Cost.** On 1,024 partitions, a part that is full of entries is read up to 32 times. A machine with over eight cores loads fewer groups at once; that was not timed.
The control group's entries, and the position of each other entry, are still in memory.

**Test.** `TestHistoryKeepsOnlyItsShareOfRecordedData` in `internal/process/backup`, and `TestOfflineStatesReleaseTheirWrittenRowsOnRequest` in `internal/protocol/storage`.
