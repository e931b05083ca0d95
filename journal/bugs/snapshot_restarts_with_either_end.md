# A snapshot starts again when either end restarts

`snapshot_restarts_with_either_end`. **Open.** **Found by** the author of the [retained log](../retained-log.md), by reading.

**How it shows.** A restart of the sender or the receiver begins a new transfer. Nothing is lost, but a large replica stays behind while restarts recur.

**Cause.** The sender reads a view of the engine, which ends with its process. The receiver's batches are not durable, and a start deletes their generation.

**What a fix needs.** A durable view on the sender, and a durable cursor and hash on the receiver. Neither was tried. On paper:

| Design | Obstacle |
|---|---|
| Every replica keeps the snapshot's position by its undo history, as for a confirmed checkpoint | That history ends at 512 MiB, which a loaded group writes long before a large transfer ends. |
| The receiver keeps its rows, and gets only the ranges whose hashes differ | Under load, nearly every range of entities has changed. |
| The receiver keeps its rows, and gets the redo history for them and the newer state beyond them | The most promising. That history may reach half of the state, and the state hash checks the sum. But backups release its marks, and an unfinished import's segment files have no manifest, so a start deletes them. |

**Test.** `TestTransferContinuesAfterARestart` in `internal/protocol/replica` is an expected failure. It requires that the group recovers.
