# The audit ledger and its archive

## Problem

Entries, leaves and tree nodes were rows in Pebble for good: 190 bytes of leaf and the request for
each command, on five replicas, rewritten by every compaction. 10 million leaves alone are 1.9 GB a replica.
They had to move to object storage without a moment in which a proof fails or a single disk has the only copy,
for about 1 to 2 µs of CPU a claim and replica.

## Where the unarchived part lives

| Option | Judgement |
|---|---|
| Append-only files beside the state | The least CPU, but snapshots, backups, crash atomicity and the simulated disk would each need a second mechanism. Not built. |
| Keep the Raft log until it is archived | No second write, but an archive outage would pin the log that all groups of a node share, and a replica rebuilt from a snapshot would lack the backlog. Not built. |
| Rows that are deleted soon | Chosen. Everything that copies state copies them. |

The rows are cheap because they die young. A segment is cut at 1 MiB and the write buffer holds 8 MiB, so a busy
partition deletes most entry bodies before they are written to Pebble. Stored tree nodes went from level 4 to
level 6: one row for 32 leaves instead of 8.

CPU for each leaf, from profiles of `BenchmarkProof/directory -leaves 2000000` (two runs each, load average above 100):

| Part | µs | Paid by |
|---|---|---|
| Encoding and hashing the leaf and its nodes | 0.9 to 1.0 | Every replica |
| Keeping the newest 32,768 leaves instead of none (batches and compactions) | 0.6 | Every replica |
| Reading, hashing again, compressing, encrypting and syncing a segment | 3.3 to 3.8 | The leader: 0.7 for each of five replicas |

That is about 2.3 µs, slightly above the goal. The entry bodies that are in the buffer when it is written were not
measured apart. Zstandard is 40% of the leader's share. A smaller `local_leaf_count` would save the second row, but
signatures and fresh proofs need recent leaves without a round trip to S3.

## Deleting through the log

The leader logs a mark after its write is durable, and replicas delete when they apply it. So a snapshot's rows and
its archive position always match, and a new leader continues from the state alone. `gocloud.dev`'s directory
driver never syncs; `blobstore` syncs the file and its directories itself.

A mark is itself an entry that belongs in the ledger. An entry with nothing but marks is therefore archived only
with the next real one; otherwise an idle partition would write a segment every 2 s forever.

## Naming segments by the writer's epoch

The first design filed each entry under its own epoch, and cut the parent at the successor's first index. That is
wrong when all disks are old: the surviving log can end with entries that the lost history had overwritten, so two
different entries with one index and one epoch reach the archive. Found by reasoning before it ran;
`TestDiscardedHistoryStaysApartFromItsSuccessor` holds the case. Now a segment is filed under the epoch in which it is
written, and the parent is cut at its last mark in the surviving log, up to which both histories agree.

## Finding a node in the archive

| Option | Judgement |
|---|---|
| A row for each segment | 43,000 rows a day and partition, without a bound |
| Fixed tiles, as in C2SP tlog-tiles | Computable names, but a quiet partition's last tile is rewritten every 2 s or misses the lag target |
| Ranges in the names, one directory for 4,096 leaves | Chosen: one short listing. Each segment has its starting frontier, so any node needs one segment. |

Nodes of level 12 and above stay local (0.02 bytes a leaf), which limits a proof to the segments near its leaf
and its tree size. Blocks are encrypted singly, so a proof hashes 256 leaves of a segment and not 8,192.

The simulator found one mistake at once: the leader recomputed its root at a lagging follower's tree size, found
those leaves deleted, and stopped the node as if its disk had failed.

## Candidate replay

Replacing the module and replaying cannot work across partitions: the recorded messages carry the old version's rows
and outcomes. The candidate instead runs beside each recorded run, on the recorded state. That reports direct changes
exactly, and says nothing about their consequences.

## Lag under overload

At 15,000 claims/s offered to a machine that could serve 6,600, the lag's median was 2.0 s and its maximum 3.1 s,
and the replay of those 380,000 claims took 13 s (one run).
