# A snapshot starts again when either end restarts

`snapshot_restarts_with_either_end`. **Open.** **Found by** the author of the [retained log](../retained-log.md), by reading.

**How it shows.** A restart of the sender or the receiver begins a new transfer. Nothing is lost, but a large replica stays behind while restarts recur.

**Cause.** The sender reads a view of the engine, which ends with its process. The receiver's batches are not durable, and a start deletes their generation.

**What a fix needs.** A durable view on the sender, and a durable cursor and hash on the receiver. Neither was tried.

**Test.** `TestTransferContinuesAfterARestart` in `internal/protocol/replica` is an expected failure. It requires that the group recovers.
