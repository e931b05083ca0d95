# A snapshot started again when either end restarted

`snapshot_restarts_with_either_end`. **Found by** the author of the [retained log](../retained-log.md), by reading.

**How it showed.** A restart of the sender or the receiver began a new transfer. Nothing was lost, but a large replica stayed behind while restarts recurred.

**Cause.** The sender read a view of the engine, which ended with its process. The receiver's batches were not durable, and a start deleted their generation.

**Fix.** Every replica keeps the snapshot's state by an undo history, and the receiver saves its progress. Any leader [sends the rest](../resumed-transfers.md), which also has the cost and the limits.

**Test.** `TestTransferContinuesAfterARestart`, `TestTransferFinishesWhileEitherEndLosesPower` and `TestTransferBeginsAgainIfItsRestIsNotConfirmed` in `internal/protocol/replica`,
and `TestResumedInstallHasTheRowsOfItsPosition` in `internal/protocol/storage`.
