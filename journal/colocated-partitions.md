# The cost of many partitions on one node

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/colocated-partitions.md` shows describe commit 9f5161b, which was reverted.

## Problem

With 64 partitions on five nodes an entry holds two or three items, and a claim cost two to three times as much CPU time as with 8.
The target is 500 µs at 10,000/s. **It is missed.** Sharing threads and slots saved a tenth. One Raft group for a node's partitions would save a
third more, and was not built.

## Method

No quiet machine was available, so only figures of one table compare. CPU times are µs a claim, on five nodes together.

- **One machine:** a 32-core VM at a load average of 35 to 250. A starved cluster forms larger entries, which hides the cost in question: one
  binary took 325 µs at 0.06 entries a claim, and 854 at 0.47.
- **Five machines:** 8-core VMs, TLS, 25,000/s, bulk payouts, a round trip of 5 ms at p50. A temporary build switched between variants every second of
  one run. Cells are medians over a variant's seconds, with the range. Latency runs from arrival to receipt on the node, for all claims, so its p99 is
  that of cross-partition claims.

## What sharing could save

Five partitions imitate one log and one loop for each node. Before any change, on one machine at 10,000/s, 64 partitions took 746 µs and five took 560,
in consecutive runs with 0.59 and 0.10 entries a claim. The difference by cause:

| Cause | µs |
|---|---|
| Raft's steps and Ready, half of it in the library | 39 |
| Rows, the overlay's merge, and each entry's metadata and root | 31 |
| Flushes: 16 tables a second on each node | 24 |
| Proposal, digests and release | 22 |
| Hand-offs, timers and the Go scheduler | 18 |
| Archive, signing and scrub | 13 |
| Planning, leaves and handlers, which do the same work on colder caches | 12 |
| Socket writes | 11 |
| Garbage collection: 329 allocations a claim against 112 | 9 |
| Message encoding | 6 |
| Channels | 4 |
| Log frames and syncs, which the groups already shared | -3 |

## Changes

**Pooled apply loops.** They take turns with the Raft loops in order of arrival, so all groups propose, then all append, then one write carries their
messages. Another worker joins once a loop has waited 0.4 ms. One system timer serves all loops.
**Shared slots.** Work that does not fill an entry waits for the start of the next slot.

Five machines, 16 to 19 s each. The first row of each size imitates the earlier code, by waking a worker for every loop.

| Partitions | Variant | CPU | Entries | Writes to peers | Syncs | p50; p99, ms |
|---|---|---|---|---|---|---|
| 64 | A worker for each loop | 805 (746–825) | 0.50 | 1.78 | 0.27 | 10.1; 47.5 |
| 64 | Pooled, another worker after 1 ms | 723 (671–777) | 0.47 | 1.22 | 0.23 | 11.4; 51.0 |
| 64 | ... and shared slots | 700 (643–776) | 0.42 | 1.07 | 0.21 | 11.3; 50.2 |
| 64 | ... another worker after 0.4 ms (kept) | 727 (670–782) | 0.43 | 1.03 | 0.21 | 10.5; 47.6 |
| 5 | A worker for each loop | 504 (460–570) | 0.05 | 0.53 | 0.16 | 6.9; 28.5 |
| 5 | Pooled, 0.4 ms | 485 (420–537) | 0.05 | 0.52 | 0.16 | 7.5; 31.0 |
| 5 | ... and shared slots | 476 (415–521) | 0.05 | 0.47 | 0.15 | 8.5; 34.9 |

An earlier run gave 796, 731 and 687 for the first three rows. The gain of shared slots in CPU time is inside the spread; their counts repeat.
On one machine at 6,000/s they saved 9%, and raised p50 from 6.1 to 10.0 ms. Neither change shortens the tail.

With five partitions both cost latency and save little, so **both apply only from 32 replicas on a node**. Sizes between 5 and 64 were not compared, nor
was the latency of reads. A replica keeps the kind of loop with which it was created until its process restarts.

| Other change | Its own gain |
|---|---|
| A write buffer below 3 MiB waits up to 16 s | Flushes and compactions took 39 µs instead of 90 at 2,500/s, side by side for 32 s. Not measured in the steady state. A restart replays more. |
| A merge prefetches for a whole layer, and reuses its hashes | `BenchmarkApply`, 64 partitions: 45.4, 44.7 and 40.7 µs against 46.0, 46.6 and 41.4. Nothing with 8. In the pair above, which also differed in pooling, rows took 112 against 142. |
| One system timer | 1.07 writes against 1.15; no CPU time |
| Raft learns of applied entries at its next turn; envelopes are reused | Not measured by themselves. With the timer, 542 allocations a claim against 595 in the pair above. |

## What failed

Five machines, 64 partitions. The comparison is 731 µs (634–817), or 700 where marked.

| Option | Result |
|---|---|
| An idle log begins its frame after the pass (`e439e17`, since removed) | Without it 695 against 700, and 0.22 syncs against 0.21 |
| A command does not wake the apply loop before its slot | Without it 711 against 700 |
| Socket reads and writes that bypass the Go scheduler | 734 |
| All groups of a node select the same two followers | 718; 1.27 writes against 1.31 |
| Trailing followers get batches of 8 or 9 entries, instead of one every 25 ms | 742 and 725 |
| TCP acknowledges only every fourth segment | 715, and no fewer segments on the machines |
| Four partial entries in flight | 727, and the same latency |
| Slots of 2 ms, shared, with four in flight | 726 |
| No inline passes | 686, but p50 11.4 against 10.3 ms |

**Wrong guess:** that wake-ups and system calls were most of an entry's cost. Pooling removed 40% of the writes and a tenth of the CPU time. The
rest is a flat profile of each group's own state: outside the kernel, no function has 4%. Encoding an entry once for all followers was not built, since all
encoding and decoding is 11 µs.

## What a shared group would still save

Five partitions took 485 µs against 727, and p99 was 31 ms against 48. On one machine at 4,000/s, side by side, they took 859 against 1,237.
That is an upper bound, because five partitions also have fewer audit roots, archive segments and tables. In the second pair, Raft, messages, sockets, the log and
the loops made 139 µs of the difference, or 11% of the total, and proposal and release 38. A shared group that kept 64 state machines would save about that:
11 to 14%. The rest needs fewer partitions. Such a group would also tie together the partitions' membership, snapshots and cold starts.
A cluster that will stay on five nodes gets the whole saving from 5 to 8 partitions.

## Profile against the budget

One machine, ten cores that other work also used, payouts by single calls, 100,000 members, profiles of 12 and 16 s. Both clusters were short of
CPU time (p50 43 and 36 ms), and the runs are too short for much compaction. At 25,000/s the cluster of 8 was overloaded there.

| Stage | 8 partitions, 20,000/s, `e439e17` | 64 partitions, 10,000/s, `32b8d1c` | Budget |
|---|---|---|---|
| Handler and host calls, with the guest code of callbacks | 72 | 92 | 48 |
| Decode, plan, leaf | 49 | 71 | 18 |
| Row reads and writes | 54 | 92 | 22 |
| Payout result | 36 | 39 | 18 |
| Gateway and executor | 38 | 51 | 14 |
| Cross-partition claims | 30 | 41 | 15 |
| Pebble flush and compaction | 18 | 19 | 15 |
| Client API and archive | 23 | 52 | 15 |
| For each entry: Raft, digests, sockets, log, scheduler | 91 | 277 | 26 |
| Scrub, signing, garbage collection | 12 | 26 | 9 |
| First faults of the heap, and other | 6 | 11 | |
| **Total** | **429** | **771** | **200** |

## Measured again, at `c438c75`

Five nodes on six cores of an 8-core VM, the generator and stub on two; 40,000 members, 10,000 providers, single payout calls. The sizes ran alternately, and every
run passed its checks. The VM ran nothing else, but **its host took up to 1.3 cores**, except at 2,500/s. It is slower than the machine of the targets. `perf` sampled each run, with kernel time.

| Three runs | 64 partitions | 8 | 5 |
|---|---|---|---|
| 5,000/s for 60 s: µs a claim | 1,013; 1,062; 1,053 | 871; 941; 932 | 883; 942; 971 |
| p99, ms | 420; 285; 300 | 103; 85; 97 | 84; 57; 41 |
| 2,500/s for 14 s, no steal time: µs a claim | 1,563; 1,662; 1,704 | 1,535; 1,474; 1,491 | 1,532; 1,533; 1,476 |
| p99, ms | 15; 22; 19 | 9.3; 8.8; 8.5 | 9.2; 8.9; 8.2 |

Five partitions are one Raft group for each node. Cells are mean µs a claim with 64, 8 and 5 partitions.

| Cause | 5,000/s | 2,500/s | With one group and 64 state machines |
|---|---|---|---|
| Raft's steps, Ready and messages | 129; 77; 76 | 211; 182; 179 | As with 5 |
| Proposal, digests, release and the loops | 74; 43; 41 | 115; 85; 81 | As with 5, at best |
| Sockets, log and Go's scheduler | 175; 230; 241 | 537; 588; 565 | Already shared |
| Archive, signing and scrub | 82; 40; 33 | 82; 50; 36 | Stays |
| The overlay's merge; each entry's root and metadata | 67; 44; 41 | 63; 61; 58 | Stays |
| Garbage collection and first faults | 54; 18; 22 | 78; 11; 68 | Mostly stays |
| Commands, results, Pebble, gateway, client API and the rest | 461; 464; 478 | 556; 522; 526 | Stays |
| **Total** | **1,043; 915; 932** | **1,643; 1,500; 1,514** | |

**A shared group would remove 86 µs at 5,000/s: 8% of the total, and 77% of the difference to five partitions. At 2,500/s it would remove 66 µs: 4% and 51%.**
It was to be built if it saved a fifth of what co-location costs. As a share of the difference it does, so it remains to be built, although it cannot save a fifth of the total.

The target's 10,000/s did not fit on this machine. The saving grows with the rate, since few partitions then have larger entries. And at 5,000/s, only the 64 partitions
were short of CPU time, which enlarged their entries and lowered their third row. So these figures are probably lower than those at 10,000/s would be.

### Profile against the budget

The same machine. Both clusters were saturated. The column of 8 partitions is one run.

| Stage | 8 partitions, 10,000/s | 64 partitions, 5,000/s | Budget |
|---|---|---|---|
| Handler and host calls, with the guest code of callbacks | 82 | 111 | 48 |
| Decode, plan, leaf | 50 | 77 | 18 |
| Row reads and writes, with the overlay's merge | 50 | 89 | 22 |
| Payout result | 50 | 60 | 18 |
| Gateway and executor | 49 | 70 | 14 |
| Cross-partition claims | 36 | 52 | 15 |
| Pebble flush and compaction | 51 | 35 | 15 |
| Client API and archive | 32 | 85 | 15 |
| For each entry: Raft, digests, sockets, log, scheduler | 118 | 378 | 26 |
| Scrub, signing, garbage collection | 19 | 42 | 9 |
| First faults of the heap and the page cache, and other | 24 | 44 | |
| **Total** | **561** | **1,043** | **200** |

[What was tried](wake-ups.md#what-failed) for the rows outside the apply loop gained nothing beyond the spread.
