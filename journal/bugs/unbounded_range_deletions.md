# One entry could delete millions of rows by a range

**Found by** a model that reviewed `3cee434d`, by reading. It was not shown on real processes.

**Cause.** A range deletion is one cheap write, but the next checkpoint reads each deleted row for the state hash, on the loop that all groups share. Beyond 256 MiB it drops the hash and the undo history.
[Collecting dedup records every 5 s](../background-tail.md) had removed the usual case. Two were left: the markers of a job's run over an index, and all the records that a lower retention expires at once.

**Fix,** from protocol 5.

- A finished run deletes 128 KiB of its markers in each entry. A checkpoint begins at 128 ranges, so it reads about 16 MiB of them.
- A backlog of over 15 s of dedup records takes one step in each 100 ms of log time: 1,024 records, or those of 1 s if that is more. The keys of finished intents follow the same steps.

**Cost.** A run reports its end one entry later for about each 2,500 rows. An idle partition deletes about 2,000 records of a backlog a second.

A gateway's stored listing [followed later](listing_is_deleted_at_once.md).

**Tests.** `TestMarkersOfARunAreDeletedOverSeveralEntries` and `TestLoweredRetentionDeletesDedupRecordsInSteps`.
