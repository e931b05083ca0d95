# A hash of the state, its histories, and a confirmed earlier state

## Problem

A backup, a rebuild and the periodic comparison each read all rows of a group, on every voter, because a replica's rows are trusted only once others
have hashed theirs. That cost grows with all history. It also caused [K19](bugs/K19.md): the proof of a snapshot needed a second replica that is running.
A backup could not be incremental, since nothing knew which rows had changed.

## The hash

A sum of a hash of each key and value does not depend on the order of the writes, so it can be kept incrementally.

| Option | Cost | Verdict |
|---|---|---|
| In every write, on the apply loop | A prototype took 4 µs a claim on five nodes, before rollback and the expiry of dedup records | Not kept. A range deletion would read its rows on the apply loop. |
| **In each checkpoint, on the commit loop** | `BenchmarkClaim` with 8 groups, side by side on a busy machine, one run of 3 million claims: 12.6 µs of CPU a claim without, 13.8 with, and 13.2 with the [next change](table-filters.md) too. `collectChanges` is 1.1 µs of that profile. | Chosen. It also yields both histories. |

A checkpoint is reduced to one sequence of changes, each with the key's previous and next value. The row table copies a previous value at the row's first write after a checkpoint.
The segment store reports what its files gained and lost. The model test compares the sum with a scan after random writes, rollbacks, crashes and installations.
It found one error: a cached row that a range deletion has made stale was never evicted, so the key filter lacked its key, and its previous value was taken as absent.

Such an error in production must not wipe healthy replicas. So **hashes only confirm**: a difference starts the old comparison of the rows, which alone outvotes a replica, and corrects each hash.

The hash shows what a replica has written, not what its disk still has. The sender of a snapshot therefore reports the sum of the rows that it has sent, and a background pass
sums each replica's rows. A snapshot for that pass would have kept days of overwritten rows. Instead each checkpoint adds its changes below the pass's cursor.

## Positions

The earlier design had every group take checkpoints at agreed log times. That was not needed: a comparison already makes all voters end a checkpoint at one position, without a log entry.
Its report changed from a digest to the stored hash, and all its rules for silent and restarting voters stayed. Other checkpoints keep their random phases, so replicas do not write at the same moment.

## The earlier state

**Wrong guess**, of the prototype: that a hash removes K19. The survivor must also show that another replica had that hash, and cannot for its last entries.
The snapshot must be of an earlier position, whose proof is on disk. The receiver then executes the later entries itself.

| Option | Verdict |
|---|---|
| An open Pebble snapshot | Ends with the process. |
| A Pebble checkpoint | Links the tables of all groups, and needs a second database to read. |
| Write a checkpoint only once it is confirmed, so that the engine is that state | Free, but memory, the log's space and a clean stop all force unconfirmed ones. |
| **The previous values, in the batch of each later checkpoint** | Atomic and checksummed for nothing. The sender merges them over its present rows, and the receiver is unchanged. |

None of the first three was built. The undo history is written only while the group is degraded, since K19 needs voters that have lagged for a whole log.

The simulator found two holes. A group that loses its majority within a second of a voter's lag confirms nothing, and the survivor's other groups then fill the log.
So compaction now trails the applied index by 2.5 s, counted only while the group has a leader.

Also, a checkpoint stops reading its deleted ranges at a limit, to bound its time, and then dropped the undo history too. It now reads as far as that history can hold.

## Changes for backups

| Option | Verdict |
|---|---|
| Pebble's tables that the last backup lacks | Compaction rewrites most of a state in a day, and the files differ between replicas. |
| A link to each checkpoint's table | Small checkpoints have none, and the segment store is not in it. |
| Files of changes | They need a manifest, a sync and a collector. |
| **Blocks of operations in the engine, beside the undo history** | Chosen. Every voter that took part in the last backup can continue it. |

A backup's comparison starts the recording, so a cluster without incremental backups pays nothing, and no setting is needed. The tail of the segment store is left out of
all blocks but the last, because the next checkpoint deletes most of it.

## Rebuild

A rebuild still sends rows, not files. A table holds several groups under the sender's generation, and the receiver must read every row to check the hash.

## Copies of large rows

The copies of previous values were outside the row table's budget. A burst of 30 KB rows kept 342 MB of them, and a node's peak rose from 1,553-1,577 MiB to 1,933-2,110, around its limit of 2 GiB.
A value above 1 KiB is now read from the engine instead, and the peak is 1,521-1,595 MiB in four runs. Collecting garbage sooner had gained nothing. Copies of small rows are still bounded only by the dirty bytes.
