# The comparison of channels after a cold start

## Problem

A cold start of 1,024 partitions never finished in `9722a29`, and one of 512 took 23 s and 228 CPU-seconds. Output commit made it worse: an empty cluster of 512
partitions wrote 120 GB in 90 s, and was not ready. Every pair of partitions logs three batches, and each batch now carried a position of every partition.
Each leader also polled every unconfirmed peer five times a second.

## Options

| Option | Verdict |
|---|---|
| Log comparisons without causes | Rejected. A restore keeps a logged batch only if it keeps the beginning of the sender's epoch, so a payment after it must wait for that entry's causes. |
| One vector for each pair of nodes | Not built. It saves the network, but each receiver still merges a vector for each batch, and the node must split messages. |
| A hash of the vector, once all partitions know the same epochs | Not built. It needs a second path for a cold start of only some partitions. |
| **Name the entry, and ask for its positions only if they are not covered** | Chosen. Vectors are closed under causes, so one answer covers many peers. With 128 partitions a log gets fewer than 64 vectors, instead of 381. |

Peers also announce their progress, so polling only replaces lost batches, and a leader sends at most 16 unasked batches in a tick.

## Measured

Five empty nodes on 10 cores, one run each.

| Build | 512 partitions | 1,024 partitions |
|---|---|---|
| `9722a29` | 23 s, 228 CPU-s | Not ready after 150 s |
| Omitted positions and announcements | | Not ready after 80 s; 16,334 warnings of a stalled loop |
| With the bound of 16 | 8.4 s, 64 CPU-s | Not ready after 65 s; 7,649 warnings |
| The same, with a stall timeout of 50 s; not kept | | Not ready after 90 s; no warning, 887 CPU-s, 17 GB written, 3.4 GB on a node |

**The target of 60 s for 1,024 partitions is missed.** Four times the pairs should cost about 250 CPU-seconds. A profile of 700 partitions on busy cores was flat: 13% garbage collection, 10% reopening
machines after leader changes, 9% receiving batches, 7% applying them, 6% archiving and 5% checkpoints. A node that hosts every partition has two million rows for channels and epoch ends, and as many structures in memory.
The next step is to store nothing for a pair that has never exchanged a message.

## What failed

- **Two leaders asked each other for positions without end**, if neither had anything to log, since a request was itself a batch without positions. The default simulator seeds passed once by chance;
  seeds 4, 2016, 3001 and 9033 then exceeded their event limit. A request now carries its sender's positions.
- **Wrong guess:** that the handovers of stalled leaders were the cause at 1,024 partitions. Without them it still did not finish.
