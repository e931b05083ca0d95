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

That build missed the target of 60 s for 1,024 partitions. Four times the pairs should cost about 250 CPU-seconds. A profile of 700 partitions on busy cores was flat: 13% garbage collection, 10% reopening
machines after leader changes, 9% receiving batches, 7% applying them, 6% archiving and 5% checkpoints. A node that hosts every partition has two million rows for channels and epoch ends, and as many structures in memory.

## The storms

The profile was flat because the cause was a count. The nodes' step counters showed three feedback loops, each of which begins once answers are late:

| Loop | Evidence, on one of five nodes | Rule |
|---|---|---|
| A peer that answered, but was not confirmed yet, counted as a broken path. Once both ends used a relay, each reply looked like a change of leader and caused another probe. | 513,950 relayed batches for 52,000 channels, with 512 partitions | Only an unanswered request counts against a path. A reply records the hop that it really took. |
| A new leader named its own first entry, which no peer covered. Every peer asked for its positions, and logged them. An answer also freed its request's slot before it was merged. | 158 requests for each leader | All leaders name the epoch's first entry while a peer is unconfirmed. Requests wait for the last answer's entry. |
| Once two partitions had confirmed each other, a new leader's probe and its reply carried positions again, and were repeated every 200 ms. The load caused more elections. | 3.4 GB sent with 724 partitions, most of it after nine tenths of the channels were confirmed | Any batch without messages omits positions, and is accepted without them if it can never be logged. Quiet channels are paced. |

A compared peer is also no longer polled until the partition has compared all others, and comparisons wait 1 ms for each unconfirmed peer to share an entry.
The barrier is unchanged: the same three batches of each peer are logged, under the same condition of covered causes.

Counts in the deterministic tests of `quiet_channel_test.go`, where each rule shows by itself:

| Count | Before | After |
|---|---|---|
| Batches among five compared partitions in 10 s, while a sixth is silent | 3,200 | 0 |
| Relayed batches in 10 s, while one peer answers but logs nothing | 240 | 0 |
| Batches with positions after a change of leader: during a comparison; on settled channels | 32; 13 | 0; 0 |
| Entries of a partition, in a cold start of 128 | 32 | 10 |

Five empty nodes on five cores of a busy machine with a shared disk, one run each:

| Build | 512 partitions | Sent by a node |
|---|---|---|
| Before | 39 s, 193 CPU-s | 749 MB |
| Only the rule for paths | 37 s, 179 CPU-s | 748 MB |
| Also the epoch's first entry, shared entries and fewer polls | 13 s, 62 CPU-s | 143 MB |

With one core a node, neither 724 nor 1,024 partitions were ready after 70 s, with any of these builds. Slow syncs or late loops began elections, and a fifth of the CPU time then reopened machines:
every replica with an uncommitted entry rolls back, which reads two rows for each peer. That loop remains.

**The target of 60 s for 1,024 partitions is still missed.** Three such clusters ran side by side on the quiet machine, each on 10 cores, and all on one disk. None was ready after 100 s.

| Batches in a tick of a node's leaders, times five | Leaders elected on one node, of 205 needed | Confirmed channels after 85 s, of a million on a node |
|---|---|---|
| 4,096 (kept) | 913 | 128,000 |
| 8,192 | 1,041 | 103,000 |
| 16,384, with half the wait for an entry | 1,462 | 20,000 |

They wrote 5.5 GB instead of 17, so the messages are no longer the cause. The elections are: with the first setting, a node suspected a leader only 119 times, so most were probably handovers.
The next steps are to defer those while a partition compares, and to roll back without reading the channels again.

## The elections

Five empty nodes with 724 partitions on four cores of a busy machine, one run each. The counts are those of one node, which should lead 145.

| Build | Ready after | Elected | Fast timeouts | Rollbacks | Relayed batches | Channels confirmed, of 523,500 |
|---|---|---|---|---|---|---|
| Before | Not at 66 s | 269 | 1,677 | 2,833 | 88,635 | 0 |
| No rollback for a suspicion, no relay for a late answer, and a region's silence needs its gossip's | Not at 61 s | 327 | 2,851 | 807 | 10 | 221,031 |
| Also 2 s for a silent leader, no return of leadership, and [checkpoints in turn](region-loss-in-a-drain.md) | 49 s, 189 CPU-s | 151 | 379 | 49 | 0 | All |

The 379 timeouts came after the comparison. Reopening machines took 17% of the CPU time before. Load also made groups look degraded, and that node confirmed 478 checkpoints before and 6 afterwards.
The rules were added in these two groups, so their own gains are known only from the counts that each removes.

**On ten idle cores, 1,024 partitions were ready after 30.8, 37.3 and 29.6 s,** within the target of 60 s. They took 276 to 361 CPU-s, and at most 1,755 MiB on a node.

Four busy cores do not suffice for that many: after 143 s and 564 CPU-s, 406,000 of a million channels were confirmed, and the nodes were not ready at 174 s. The profile was flat.
A leader that hears no majority for 500 ms still steps down, which caused most of the remaining elections.

**Wrong guess,** in the section above: that most elections were handovers. Of 124 needless ones, the node had begun 39 handovers, and most rollbacks had no election at all.

## Not built

- **Storing nothing for a pair without messages.** With 8% of the claims across partitions, every pair has had one within hours, so it would help only an empty cluster.
- **Smaller session tokens.** A position takes about 11.5 bytes, of which the epoch's random bits and the index cannot go, and a token needs every partition that its home has heard from.
- **One copy of a module for all partitions.** Each partition's log and archive hold the artifact, so that each replays alone.
  A deployment to 128 partitions on five nodes added 860 MiB on disk, which projects to 7 GB for 1,024.

## What failed

- **Two leaders asked each other for positions without end**, if neither had anything to log, since a request was itself a batch without positions. The default simulator seeds passed once by chance;
  seeds 4, 2016, 3001 and 9033 then exceeded their event limit. A request now carries its sender's positions.
- **Wrong guess:** that the handovers of stalled leaders were the cause at 1,024 partitions. Without them it still did not finish.
- **Wrong guess:** that a slower pace alone would do. At a quarter of the rate, the costs that grow with time, such as entries, segments and ticks, filled one core a node instead.
- **A cold start stalled for good if one announcement was lost**, on a channel that had carried messages. The resend that follows a timeout cancelled the queued probe, and requested no reply.
  Simulator seed 127 found it. A queued probe now stays due until a batch has requested a reply.
