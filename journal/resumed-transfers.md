# Continuing a snapshot after a restart of either end

## Problem
A replica [never caught up](bugs/snapshot_restarts_with_either_end.md) while its sender or itself restarted more often than a transfer takes.

## Options
Only the first was built.

| Design | Verdict |
|---|---|
| Every replica keeps the snapshot's position by an undo history | Chosen. Both parts are rows of one state, so the receiver never applies a change, and the existing comparison confirms the sum. |
| The receiver gets only the ranges whose hashes differ | Under load nearly every range has changed, and the sender must still read all rows without a restart. |
| The receiver gets the redo history for its rows, and the newer state beyond them | It would reach half of the state instead of 512 MiB. But changes would have to be applied to an unfinished import's segment files. |
| Either end spools the snapshot to a file | Writing or loading that file is again one pass that no restart may interrupt. |

## Design
- The comparison that begins an upload makes each replica mark its position, with its own state hash. The history is apart from that of the confirmed checkpoint, which is replaced every 10 s.
- The receiver saves its last key, the hash of its rows and its segment files every 5 s, after a flush. The record is a key of the generation, so an earlier release deletes it with the rows.
- It answers a new transfer's probe with that point. The leader rewinds, and starts its row hash at the receiver's. The last chunk is sent only if the total is the hash of its own mark, and the witnesses report the same from theirs.
- If the leader has no mark, lacks the log after it, or gets no confirmation, the receiver discards its rows. An earlier release ignores the new fields, which has that effect too.
- An interrupted transfer does not wait for the node's upload limit, since its marks last only 10 s without one.

## On real processes
Four nodes, a partition of 500 MB, and an empty receiver at a round trip of 800 ms. The receiver was killed, and 12 s later the sender. The transfer resumed at 237 MB and at 427 MB, and was installed.
In an earlier run the receiver was killed 2 s after its first tables, and that transfer was not resumed, presumably because no progress had been saved yet.

## Cost
During a transfer, and up to 10 s after it, each replica's checkpoints also write the previous values of the changed rows. The receiver flushes its engine once more every 5 s. Neither was timed.

## Limits
A transfer begins at the first row once its group has replaced 512 MiB of rows, and after an absence of the receiver that exceeds 10 s plus the time since the transfer last resumed.
Before `finalize-upgrade`, a replica's retained log ends with its process, so it cannot resume a transfer after its own restart.

## Wrong guesses
- The undo history had been rejected on paper because of its 512 MiB. That bound is on one group's replaced rows, and only a transfer that is also interrupted needs it.
- Keeping the state is not enough. A restarted sender dropped its retained log, led again, and had to send a second snapshot. A start now retains the log after the oldest mark.
- `TestFollowerBoundsItsOwnRetainedLog` had passed by the timing of a compaction. The last acknowledgement of a replica whose disk was replaced kept the log for a replay, although it was getting a snapshot. Such a replica no longer counts.
