# Tuning the rewritten engine

## Problem

The rewritten engine [missed its budget](engine-budget.md): 310 µs a claim against 228, and 32,000 to 35,000 claims a second against 38,000.

## Method

- **Side by side:** two clusters of five nodes ran at once on the same four cores of a busy machine, with one seed and a fixed tick of 10 ms. A figure is the median ratio of their CPU time in periods of 2 s.
- **Phases:** a temporary build changed its variant every second of one run.

Giving two nodes of one cluster the other build did not work: the selection of followers moves 5% of the CPU time between nodes.

## Huge pages beyond the heap

A pointer chase over 8,192 pages took 57 ns a step with small pages and 9 with huge ones, and a miss of all caches 230 ns. Only the heap had huge pages.
The node now also collapses the program's file, the compiled modules, the guests' memory and the runtime's tables. Side by side that took **0.94** of the CPU time, with periods from 0.92 to 0.99.
An [earlier trial](wake-ups.md#what-failed) of code on huge pages had been inconclusive.

## Saturated nodes that hand over in turn

A node counted as stalling when its timers were late, whatever the reason. On saturated cores the busiest node then gave its leaders to peers that had had no late timer for half a second,
and those became the busiest. Now a node does not count stalls while it uses 90% of its own processors, and a node whose processors were 90% busy within 5 s takes over from none.

The process's CPU time during a late period cannot tell the two cases apart: a node that runs for 20 ms of every 100 on four cores uses as much as one of five on three shared cores.

## A quiet cluster

At 140 claims a second with 64 partitions, 10 s had 1,400 entries with a command and 820 without: 315 for signed checkpoints, 258 for channels, and 100 each for scrub steps and payout results.
Such items waited 200 ms for a request, which comes every 450 ms. They now wait 25 ms for each replica of the node, up to 2 s, so nothing changes with 8 partitions.
Side by side, with the tick's own rule, that took **0.95** of the CPU time (0.92 to 1.06).

Phases of 0.5 s then gave these cores for all five nodes, and p50 in ms:

| Variant | Cores | p50 |
|---|---|---|
| The tick of 1.25 ms that such a node had | 0.68 | 2.0 |
| No tick | 0.64 | 1.8 |
| A tick of 5 ms | 0.66 | 2.4 |
| No signed checkpoints; the next phase made up for them, so this overstates the gain | 0.59 | 1.7 |
| No timer for a late entry; no wait before an awaited sync | 0.68; 0.67 | 1.9 |

A node with less than one entry for each tick gains nothing from it, so the load's shortest interval is now 2.5 ms. A node with more than 16 replicas also logs signed checkpoints
less often: every 7 s with 64, whose archive segments are 12 s apart anyway. Side by side, the two together took **0.95** of the CPU time (0.90 to 1.00).

## Background work yields its processor

Near saturation the tail is the wait for a processor: a thread that wakes waits for the end of another's time slice, and a command wakes about a dozen threads.
About 40% of the CPU time is work that no client waits for: the execution on trailing followers, checkpoints and the archive's compression.
That work now calls `sched_yield` every 250 µs, or between two entries, and waits for at most twice as long as it runs.

Phases of 0.5 s, five nodes and 3 partitions on three cores, data on tmpfs. Cells are p50, p90 and p99 in ms, and µs a claim. The machine's speed differed between the rows.

| Rate | Without | With | Only in checkpoints and the archive | Also between commands |
|---|---|---|---|---|
| 7,000/s | 14, 22, 31; 251 | 13, 21, 30; 248 | | |
| 10,500/s | 22, 44, 79; 233 | 18, 33, 57; 247 | 20, 37, 64; 228 | 19, 34, 67; 251 |
| 11,500/s | 18, 31, 55; 196 | 15, 27, 40; 199 | | |

The first version also yielded in a checkpoint that the apply loop was writing itself, for a flush or a comparison. A profile of the checker on full cores showed that, beside apply loops that stalled for a second. Such a checkpoint now suspends all yields.

Two equal variants of one run had a p99 of 33 and 48 ms and a p90 of 21 and 24, so p50 and p90 are the better evidence. The branch with the variants was not kept.
Six runs at 36,000/s on a 32-core machine, whose host took up to a quarter of the CPU time, were all overloaded and showed nothing.

## One partition on two cores

Five such nodes had a p99 of 40 ms at 14,500 claims a second and of 68 at 18,000, in one run on a host that took CPU time. Their apply loops were busy enough for
[parallel execution](parallel-execution.md), whose second worker then took the core that clients, the log and checkpoints need. Since the guest became cheaper, copying and
validating a speculation also takes back much of its gain. One processor is now never a worker's. Phases of 0.7 s, cells as above:

| Cluster | With the second worker | Without |
|---|---|---|
| One node on two cores, 26,000/s | 9.1, 30, 67; 52 | 7.8, 12, 31; 40 |
| Two nodes, the second beside the generator, 22,000/s | 32, 199, 259; 80 | 22, 103, 150; 73 |

Five two-core nodes on a quiet machine then had, in one run each, a p50 of 13 ms and a p99 of 31 at 20,000/s, and 14 and 90 at 25,000/s. With eight full entries in flight instead of four,
p99 was 91 and 127, so that was not kept. A stall of about 100 ms sets those figures. All replicas reach two things at the same entry: the first checkpoint of 64 MiB,
and each new log segment, whose 32 MiB of zeros took 20 to 160 ms on a busy machine. The zeros now yield too; that was not timed by itself.

## Recovery near capacity

[A run of the checker](promise-check.md#the-checker) at 7,000 operations a second on four cores took 62 s to recover from one kill. A shorter run at that rate took 10 to 19 s for a kill, and 50 s for a rolling restart.
In its profile the cores were full, and the checker and the stub had a quarter of them. The restarted node got the same share as each peer, and applied entries twice as fast as they did.
So it gains one second of log a second at best, and less once its reads miss the caches that the restart emptied. That rate was 80% of a new cluster's capacity, not of one with a feed and a growing state.

Runs with all faults filled the cores during recovery even at 5,600 and 3,500 a second: a kill of two nodes took 42 s at the lower rate, and a snapshot 96 s. Two costs, which the benchmarks do not have, stood out in one profile of that run.

- **13% rebuilt the index of a reference table.** The checker changes a table of 20,000 rows about six times a second, and each of 40 replicas scanned it at its next read.
  A changed table is now read from the store 1,024 times before it is indexed again.
- **12% read previous values from Pebble for the state hash** of checkpoints, on all five nodes, two fifths of it on the apply loop. That remains.

That run, at `373be485` with its data on tmpfs, had **no verdict**. It recovered from every fault under load, in up to 134 s, and ran four of the restores. A time limit of 20 minutes then ended it before it had checked
its history. The nodes' logs had no panic or divergence. The run was not repeated with the index's fix, so that gain is only the profile's.

Leaders could refuse requests while a voter lags. That was not built: a slow minority would then slow every client, and a node with its own cores does not need it.

A restart of all nodes under full load takes 3 to 5 s, against 2 to 3 in `9722a29`. By reading, that is the replay since the last checkpoint, whose interval [rose from 4 to 10 s](row-table.md). It stays.

## What remains

One profile on a busy machine, with 3 partitions at 11,000/s on four cores and a tick of 10 ms, before the yields. It includes the state hash and the callers.

| Stage | µs a claim |
|---|---|
| Applying entries, without the guest | 109 |
| The guest | 28 |
| Raft, the log and peer sockets | 37 |
| Go's scheduler | 12 |
| Checkpoints and segment files | 15 |
| Client API and gateway | 11 |
| Archive | 7 |
| The heap's first page faults | 7 |
| Other: proposal, release, channels, payouts, collector | 25 |

Of the 109, SHA-256 has 11, misses in the row index 8 and CRCs 5; no other function has more than 4. The same code takes 15 µs a replica in a benchmark of the apply path alone, and 27 here,
presumably through cold caches and shared physical cores. Flat Raft messages, one log checksum and fewer allocations in the client API were not built: each is under 1% of this profile, and all allocation is 4%.

## What failed

| Option | Result |
|---|---|
| A profile-guided build, from 20 s of all five nodes | Side by side 1.01, with periods from 0.92 to 1.18 |
| `SCHED_IDLE` for that background work | Phases, one run: p99 74 against 66 ms. |
| Time slices of 0.2 ms for all threads | Phases: p90 28 against 27 ms in one run, 87 against 72 in another |
| `GOMAXPROCS` of 3; another worker after 0.1 or 3 ms; 25 ms before an entry counts as late; half the sync's wait | Phases: within the spread |
| A longest tick of 12.5 ms | Phases: 6% less CPU time, p50 19 against 16 ms, and no lower p99 |
| `GOMAXPROCS` of 4 on two cores, so that the kernel preempts background work | Phases at 28,000/s: p90 18 against 17 ms. An apparent gain of 2 ms was a shorter tick, since the node took the processors for idle. |
| Trailing batches two and four times as large | Phases: 335 and 328 µs against 330. Without the bound on entries, 465 against 495 in another run, with a p99 of 145 against 58 ms. |
| The lowest free sandbox instance, instead of the processor's last one | Phases: 482 against 495 µs, and 340 against 330 |
