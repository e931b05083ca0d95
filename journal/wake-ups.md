# Wake-ups, and the cost outside the apply loop

> Partly not in the product. This entry describes commit 9f5161b, which was reverted. The monitor thread's setting and the aligned timers returned with the [node's tick](node-tick.md).

## Problem

At 140 claims/s, five nodes with 8 partitions used 0.87 to 1.01 cores, against a target of 0.7. At the peak, the work outside the apply loop and Pebble
was 160 µs a claim, against a budget of 64. **The changes below save about 30% at 140/s. They save nothing measurable when five nodes saturate their cores.**

## Method

Neither machine was quiet. The host of an 8-core VM took 0 to 2 of its cores, varying by the minute, and a 32-core VM had a load average of 20 to 180.

- **Side by side:** each variant's cluster ran at the same time, with one seed, for 10 to 15 s. Two runs of one binary differ by up to 8%.
- **In phases:** a temporary build changed its variant every second of one run. These runs kept their data on tmpfs.

Wake-ups are the voluntary context switches of all five nodes. Profiles are from `perf`, with kernel time.

## Where an average day's CPU time went

| Share at 140/s | Cause |
|---|---|
| 18% | Go's scheduler: `epoll_wait`, futexes, and threads that look for work |
| 17% | Applying entries |
| 14% | Go's monitor thread |
| 12% | Peer sockets |
| 11% | Log writes and syncs, 620 a second |
| 28% | Raft, the client API, payouts, gossip and the archive |

Housekeeping has no entries left to save. Of 166 entries a second, 142 held a request and 24 a transaction's messages. With 64 partitions at 5,000/s, it was
2,554 and 298. Results, reservations, marks and acknowledgements already ride on those.

## Changes

Each row adds one change. Two runs side by side, on the 32-core machine at a load average of 21.

| Change | Cores | Wake-ups a second | p99, ms |
|---|---|---|---|
| None | 1.45; 1.45 | 20,600; 20,700 | 10.6; 9.8 |
| The monitor thread backs off (`53b8df2`) | 1.13; 1.10 | 9,850; 9,850 | 8.7; 8.2 |
| A pool's delay is checked at other timers (`0617d35`) | 1.09; 1.09 | 9,100; 9,170 | 10.7; 7.5 |
| Gossip shares Raft's worker and writes (`1420fa7`) | 1.08; 1.13 | 8,980; 9,190 | 12.0; 8.2 |
| Pings fall on the stall probe (`5bbfddd`) | 1.09; 1.06 | 8,860; 8,920 | 9.2; 7.2 |
| All nodes tick together (`7e331c5`) | 1.00; 1.01 | 8,230; 8,330 | 11.5; 7.7 |

On the 8-core machine, in three runs, the monitor saved 16, 18 and 19%, the delay check 3, 0 and 1%, and the last three together 6, 2 and 7%.
The three middle changes are each inside the spread of CPU time. They stay because their counts of wake-ups or writes fell in nearly every run.

By themselves on six cores of that machine, alternately for 60 s, the code before used 1.57, 1.63 and 1.58 cores, and `2801e3d` 1.11, 1.17 and 1.13. p99 was 25, 24 and 25 ms
against 21, 29 and 24. The same ratio would give 0.62 to 0.72 cores on the machine of the target, where it was not measured with these runs.

**The monitor thread.** [Earlier](background-pacing.md) this was measured at 4% and rejected, for fear of the tail on two cores.
One node by itself, three alternating runs of 8 s:

| Cores and rate | µs a claim, without; with | p99 in ms, without; with |
|---|---|---|
| 4, 15,000/s | 174, 181, 174; 149, 150, 150 | 17, 21, 18; 15, 15, 16 |
| 2, 7,000/s | 226, 182, 208; 217, 224, 222 | 39, 15, 24; 28, 28, 27 |

So it applies from four processors. It relies on a side effect of `schedtrace` in Go 1.26; if that goes, only the gain is lost. Its price is a plain line in the log
every 25 days. A larger timer slack for that one thread would need `CAP_SYS_NICE`.

**What the others cost.** A loop behind a blocked task now waits up to 25 ms instead of 10, if nothing else is posted meanwhile. With aligned ticks, a heartbeat
races with its follower's tick, so a count of silent ticks can be one too high. The fast timeout is a duration and is not affected. In one pair of failover runs,
the gaps after a kill, pause, slow process and cut were 91, 326, 242 and 330 ms before, and 121, 294, 107 and 316 after.

**Under load.** Five nodes on six cores at 8,000/s took 613 to 640 µs before and 607 to 639 after, in six and seven runs. p99 was 115 to 179 ms and 68 to 154, and followed the host.
It was worse after in two pairs and better in four. Side by side it was worse in two of six.

## What failed

| Option | Result |
|---|---|
| A `timerfd`, since Go's timers wake twice and up to 1 ms late | 14% less at 1/s, but 0 to 9% more at 140/s. In phases at 5,000 and 7,000/s: 4% more and 1% less, and a higher p50. |
| Pooled apply loops at 8 partitions; inline passes for heartbeats | 0.750 and 0.754 cores against 0.755 |
| The program's code on huge pages | 2% less in one run, 11% more in another |
| Profile-guided optimization of the whole binary | 7, 3 and 1% more, side by side at 3,000/s |
| `GOMAXPROCS=1` at 140/s | 20% less, but p99 32 against 22 ms |
| `GOMAXPROCS=2`, five nodes on six saturated cores | 5% less. p99 was 786 against 224 ms, and 425 against 306 with 64 partitions. |
| No timer for a late entry | 3 and 7% less at 140/s. Not kept: a stalled follower would cost each entry up to 25 ms. |
| Trailing followers wait for the tick while commits advance | In phases, 32 partitions at 5,000/s: 7% fewer writes, and 5.33 cores against 5.33 |
| ... and a late entry causes one sample instead of three | 5.34 |
| ... and busy ticks every 100 ms under load | 5.28 |
| ... and slots of 8 ms instead of 4 | 4.89, but p99 39 against 29 ms |
| Gateway workers without a `select` on a timer | 1, 4 and 3% less on one node whose runs differed by 10%; that would be about 1% of five |

Garbage collection is 0.5 to 1.5% of a profile, so its settings were left alone. Half of a single gateway call is the kernel's write and read, and Go's parser of its reply is under 1% of the total.

## Wrong guesses

- Fewer hand-offs between goroutines would mean fewer wake-ups of threads. Go wakes one thread for the first goroutine that an event readies, and the rest are nearly free. Only fewer
  events help.
- Trailing followers in larger batches would save the 64 to 105 µs that an earlier experiment bounded. That bound dates from before execution on append and pooled loops.
