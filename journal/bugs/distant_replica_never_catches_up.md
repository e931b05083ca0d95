# A distant replica restarted its snapshot for good

`distant_replica_never_catches_up`. **Found by** a model tester, on real processes.

**How it showed.** A node at 300 ms missed 20 s of a partition with 1 GB of rows, while the sender's other partitions logged 45 MB a second. At 20 ms it caught up.

**Cause.** The window was 8 chunks of 256 KiB at any round trip. The log after the snapshot held back the node's whole write-ahead log, so the other partitions' entries counted toward its bound of 2 GiB. The next upload began at the first row.

**Fix.** The window follows bandwidth times round trip, up to 32 MiB. The log after a snapshot moves to [its group's own files](../retained-log.md), so only that group's entries count.
A silent transfer is kept for as long as it has taken so far.

**Cost.** Up to 32 MiB of memory for an upload, instead of 2.

**Test.** The tester's script now catches up from the log, so its wait for a snapshot fails; with an emptied disk it passes. `TestDistantReplicaCatchesUpUnderLoad` and `TestTransferOutlastsAnOutageAsLongAsItself` in `internal/protocol/replica`, and `TestRetainedEntriesHoldBackNoOtherGroup` in `internal/protocol/storage`.
