# A distant replica restarts its snapshot for good (open)

`distant_replica_never_catches_up`. **Found by** a model tester, on real processes.

**How it showed.** A node at 300 ms missed 20 s of a partition with 1 GB of rows, while the sender's other partitions logged 45 MB a second. At 20 ms it caught up.

**Cause.** `snapshotWindowChunks` is 8 chunks of 256 KiB at any round trip. `Sender.tickRetention` abandons the upload once the log has grown by 2 GiB more than was sent, and the next begins at the first row.

**Fix, not built.** Let the window follow bandwidth times round trip, and resume a transfer. With a window of 512 chunks, the test's replica catches up.

**Test.** `TestDistantReplicaCatchesUpUnderLoad` in `internal/protocol/replica` is the expected failure.
