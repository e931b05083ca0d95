# One tick for all the groups of a node

## Problem

Raft, proposal and release, the log, sockets and Go's scheduler took 104 µs a claim with 8 partitions at 20,000/s, and 362 µs with 64 at 10,000/s. The budgets were 50 and 130.
Each group paced itself, chose its own followers and had its own timer for the others, so a node made about 20 writes and 4 syncs in each slot
([colocated-partitions](colocated-partitions.md)). A standalone engine with one frame for each peer took 46 µs.

## Method

- **Quiet:** five nodes on 10 cores of a machine that ran nothing else, bulk payouts, three alternating runs of 15 s. Its host took time from the first run.
- **Phases:** a temporary build changed its variant every 0.4 s of one run, on 4 cores of a busy machine. A figure is the trimmed mean of the nodes' CPU time
  for each applied item, relative to the neighbouring phases, with its standard error. Whole runs on that machine differ by 10% and more.
- **Counts** are from a trace of each write, sync, timer and wake-up.

`perf record -p` sets a timer at each context switch. It showed the scheduler at 41 µs where `perf record -C` showed 23, so the first profiles overstated it.

## Design

| Part | Rule | Replaces |
|---|---|---|
| Tick | All leaders propose at the multiples of one interval. The first work of an interval without a tick goes at once. Commands do not wake the apply loop before it. | The pacer, the slots, and their threshold of 32 replicas |
| Interval | (350 µs + 20 µs for each entry of a tick) × busy share × 16, rounded up to 1.25, 2.5, 5 or 10 ms | Slots by the rate of items |
| Sync | A quarter of an interval after the tick | A sync whenever the last had ended |
| Frame | The socket write takes its turn behind the loops that were ready. An acknowledgement waits for its digest, for two intervals at most. | A write whenever a Raft loop had run |
| Selection | One ranking for the node, with a bonus for the leader's two successors in the ring of node IDs | A ranking for each group |
| Trailing followers | Committed entries only, 8 at a time. Batch and acknowledgement join other frames, the write joins the next sync, and execution yields. | A timer of 25 ms |
| Loops | All apply loops are pooled | Two kinds, chosen at the start |
| Timers | One `timerfd`, on a grid that the nodes share | Go's timers, which cannot wait for less than 1 ms |

With the ring, a node appends to two peers and acknowledges to the other two, which are also those that trail it. A tick is then four writes and one sync, besides channel messages.
The trace showed that pattern, with 1.2 to 1.6 syncs a tick; a frame that arrives after the sync has begun causes another.

**The interval's rule.** A fixed share of a core would give the same interval at every load, and a lone client would wait 5 ms for each request. A share that is inversely
proportional to the busy share spends idle processors on latency, and still keeps most of any CPU time that is freed. The busy share counts other processes, so that nodes on one machine agree.
It is bounded by the cores that the node itself uses: otherwise a quiet node on a busy machine would wait 10 ms and save nothing.
Nothing in the rule assumes a round trip. Frames that arrive out of phase, from another region or a node with another clock, cost more syncs and no more latency.

## Result

Quiet, µs a claim for the whole product:

| Commit | 8 partitions, 20,000/s | 64 partitions, 10,000/s |
|---|---|---|
| `e69c3209`, before | 445; 434; 439 | 892; 882; 886 |
| `66804868`, the tick | 419; 354; 339 | 744; 652; 640 |
| `96d53446`, with the other rewrites | 333; 324; 317 | 670; 654; 625 |
| `09d35fd7`, also with the entries in the interval's rule | 299; 309; 292 | 497; 522; 486 |
| Half the share: 10 ms with 8 partitions (not kept) | 271; 274; 267 | 509; 501; 496 |
| Intervals of 6.25 and 12.5 ms (not kept) | 296; 304; 298 | 485; 488; 475 |

The second row is the gain of the whole design, with the monitor thread's setting. The fourth row includes some other changes.
At `09d35fd7` p99 was 17 to 19 ms within a partition and 27 to 32 across, against 22 to 54 and 51 to 134 for `9722a29`. With 10 ms it was 20 and 35, and p50 rose from 8 to 11.8 ms.
Latency ranks above CPU time, and a longer interval adds no capacity, since a saturated node has the longest anyway. So the shorter one stays.

Three parts were then removed in turn, in phases. Only two have a gain beyond the spread, and only in one of the two runs. Most of the design's gain must therefore come from
the tick itself, the batches, the shared selection and the monitor thread, which were not timed one by one.

| Without | 8 partitions, 5,000/s, 5 ms | 32 partitions, 4,000/s, 10 ms |
|---|---|---|
| The sync's wait | +2.2 ± 0.8%; 392 syncs a second against 298 | -1.3 ± 1.3%; 264 against 156 |
| Yielding by trailing work | +1.7 ± 0.5% | -0.5 ± 1.6% |
| Messages that join other frames | +0.6 ± 0.8% | -0.8 ± 1.1% |

The last stays for now because it saves packets, which loopback makes cheap and which limited the [cluster runs](cluster-runs.md). That gain is not measured.

**The budgets of 50 and 130 µs are probably missed.** The stages were profiled only on the busy machine, at lower rates. Five nodes with 8 partitions had 73 µs at 14,000/s and 10 ms,
and 126 µs at 9,000/s and 5 ms. Of those 126, the kernel took 12 for syncs, 18 for peer sockets and about 19 for sleeps and wake-ups; Raft took 18, and proposal and release 13.

**A quiet cluster misses its 0.6 cores.** With 64 partitions at 140/s, the quiet machine had 1.0 with the intervals of 6.25 and 12.5 ms. Such a short run includes the checkpoints of its registration.
After 30 s of warm-up, the busy machine had 0.8 to 1.0. A claim then causes 2.4 entries, and a node sleeps 1,900 times a second.

On the busy machine, a killed leader left gaps of 43, 40 and 59 ms at 4,000/s, against 81, 55 and 116 before. At 50/s, p50 was 2.1 ms before and after.
With one partition at 10,000/s, the leader's loop spent about 4 µs a claim on proposal and release, and 3.5 on payouts.
Three nodes on four cores, offered 25,000/s for one partition, served 22,300 and 23,900/s, against 15,400 before all the rewrites. Two cores for each node were not measured.

## What failed

| Option | Result |
|---|---|
| The thread that reads a frame or a timer also executes, as in the standalone engine | 6 to 13% fewer sleeps, but 222 to 230 µs against 205 and 210, in two runs of each. It would also need a way to take a socket from a blocked thread. |
| Workers locked to threads, so that they stay on warm cores | Phases: +7.1 ± 1.6% |
| One task for a frame's messages and its Ready, and one allocation to decode a message | Kept, since it is less work, but Raft's stage only went from 96 to 93 µs with 32 partitions, which is inside the spread. |
| A worker joins only after 2 to 5 ms | Phases: -2.1 ± 1.2% at 43% of the cores, -0.1 and -0.5 near saturation, where 5 ms raised p99 from 51 to 66 ms |
| Four partial entries in flight instead of two | Phases at 85% of the cores: -0.6 ± 0.7%, and no lower latency |
| Eight full entries in flight instead of four | One partition near capacity, three pairs: p50 58, 40 and 27 ms against 67, 62 and 31; p99 124, 172 and 109 against 612, 149 and 116. Promising, but admission depends on the window, and overload was not measured with it. |
| Trailing work yields for 50 ms, or not at all | The same run: -1.3 ± 0.8% and +0.5 ± 0.9%. |
| Checkpoints at nice 10; trailing execution too | Phases near saturation: p99 of 38 against 51 ms and 87 against 92; 79 against 92. A thread cannot regain its priority without privileges, and can hold up a collection. |
| A scheduler slice of 0.1 ms for the log's thread | The same runs: 39 against 51 and 80 against 92, at no CPU time. It needs Linux 6.12, and `sched_setattr`, which a hardened service unit may answer by killing the process. |
| A quiet partition's background items wait for the heartbeat | Phases at 140/s: -8.1 ± 2.6% and -3 with the next row, and 123 syncs a second against 150. It delays each lone payout result by up to 100 ms. It is the best remaining cut for a quiet cluster. |
| A quiet node looks for late entries only every 25 ms | -2.3 ± 1.6% |
| Deferred messages are also gathered on a quiet node | 319 writes a second against 347, and no visible CPU time |

Near saturation the tail is the wait for a processor. In the slowest tenth of 50 ms periods, checkpoints, the archive and the collector took 0.49 cores of 4, against 0.17 in the faster half,
and a sync took 4.6 ms against 1.8.

## Not built

- **A flat format for messages, and one checksum for a log record.** With 32 partitions, encoding and decoding envelopes were 1% of the total, and the checksums of frames and records 0.6%.
  The log's format must also stay readable by the last release.
- **Another Raft.** The library's steps and Ready are 4% of the total with 32 partitions. No function of it has more than 0.3%: the time is cache misses in each group's state and in new memory.
- **A cached uptime.** Its system call is 1% of the total. Most calls guard leases, and gossip compares readings, so an error of 0.1 ms would need an argument for each.
- **All leaders on one node.** Three nodes would sync instead of five, and channels would need no frames. But that node would limit any cluster whose nodes have their own machines.

## Wrong guesses

- Hand-offs between goroutines were the largest removable cost. Removing them gained nothing. The costs follow the number of ticks and of entries, because each runs through cold code and data.
- The heap's page faults were repeated work. They are its growth: each new huge page took 5 to 7 ms in this virtual machine, in bursts of up to 0.28 s after a collection, on all nodes together.
  The bursts now have pauses. Populating more at the start would only move the cost out of a benchmark.
