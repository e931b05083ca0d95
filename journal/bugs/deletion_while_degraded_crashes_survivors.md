# A deletion in a degraded group ended both survivors

`deletion_while_degraded_crashes_survivors`. **Found by** a model tester, on real processes.

**How it showed.** With one node of three down, commands deleted 30,000 rows of 130 KB. Both other nodes ran out of memory at the same checkpoint.

**Cause.** A checkpoint collected its undo and redo histories in memory, and applied `HistoryBytes` only afterwards. A deletion counts as 60 dirty bytes, whatever it replaces.

**Fix.** A checkpoint buffers 8 MiB of each history. The rest goes to a table as it is produced, which is ingested before the checkpoint's batch. An undo history is dropped
as soon as it exceeds its limit. Opening deletes the blocks of a checkpoint that a crash interrupted between the two batches. The format is unchanged.

A limit of 512 MiB in memory was rejected, since several groups write checkpoints at once. A second pass over the changes was rejected too: it reads each previous row twice,
and the marker, which comes first in the batch, needs the count of blocks.

**Cost.** One more ingestion for each history above 8 MiB, and two seeks for each group at a start.

**Test.** `TestCheckpointKeepsItsUndoHistoryOutOfMemory` in `internal/protocol/storage` saw 70 MB and 53 MB without the fix. `TestOpenDeletesTheOverflowOfAnInterruptedCheckpoint` covers the crash.
