# Protocol 2 on 300 machines

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/cluster-runs.md` shows describe commit 9f5161b, which was reverted.

[Performance](../docs/performance.md#results) has the current figures. This file has the causes of the misses, and the runs that are not there.

## The second run

Commit `c438c75`, after the [changes for restarted nodes](failover.md#restarted-nodes). Each machine logged its CPU shares every second, and its own pauses.
During the cuts it sent a datagram to the other replicas of its groups every 25 ms. Times were corrected by measured clock offsets, of up to 100 ms.
The generators and stubs sent each node a datagram every 10 s, since an idle tunnel delays its first packet. The first run did not do that.

The machines differ from the first run's, so neither a gain nor a loss between the two is a controlled comparison. Their hosts were short of CPU time: the hot
leader's steal time rose from under 1% to 11% during the run. Percentages below are of a machine's two cores.

| Target | Result | Cause, and its evidence |
|---|---|---|
| p99 within 1.5 times the floor's | 1.8 to 1.9 times the median generator's, single and cross; strong reads 27 to 30 ms against 17 | Partitions 0 to 2 had over half of the commands above the p99. Their leaders' processes used 30% to 37% of the machine, and the kernel and tunnel outside them as much again. Without the generator on a busy host, the single p99 is 29, 29 and 32 ms. |
| Leader killed: 250 ms | 178, 189, 141 | Met |
| p99 under a fault within twice the normal | Killed: 2.3 to 2.9 times. Returning: 1.2, 2.1 and 3.1 times; before, 3.9 to 4.3 | The peak at the return is gone: the p99 of the whole 21 s is 38, 60 and 81 ms, close to that of the worst 5 s. In the last two, partition 0 had about 90% of the tail. Its interim leader ran on a machine with 13% steal time and 20% idle. |
| Zone cut off: 500 ms | 550, 682, 864 | The cut reached the generators first; see below. |
| One more restart during the cut | 1,837, 1,112, 982 | No majority exists until the process has opened its store, loaded its module and applied its log. On twelve machines, 1,082 ms were 0.24 s until it served, 0.27 s until the election ended, and 0.5 s to apply the entries since its last flush. |
| Deployment: 100 ms | 222, 132, 147 | Of eight stalls over 100 ms, five were on two leaders that were still compiling, with 4% to 10% idle and 15% to 19% steal time. Two coincided with pauses of the whole machine, of 90 and 106 ms. One came 1.4 s after staging began, like the [staging entry's](failover.md#on-twelve-machines). |
| Rolling restart: 100 ms | 213, 296, 260; before, 336 to 502 | The p50 is now 11 ms, and was 15 to 17. Of 16 stalls over 125 ms, 14 came within 4 s of a handover, and 13 were on a leader with 14% steal time or more. See below. |
| 250,000/s with both p99s within 100 ms | Missed already at 75,000/s, by the cross p99 | Leaders lack CPU time; see below. |

### The cut

Medians over the 21 or 22 partitions that lost their leader, in ms. A follower's cut is the last datagram that it received from the leader's machine.

| Stage | First cut | Second | Third |
|---|---|---|---|
| From the last receipt until the cut reaches the last follower | 101 | 264 | 434 |
| From then until a successor is elected | 289 | 253 | 251 |
| From then until its first receipt | 43 | 68 | 54 |
| The last two together; the worst partition | 333; 449 | 322; 380 | 315; 427 |

So the failover meets the target, and the miss is the time in which a leader still reached its followers but not its clients.

### Handovers

In the 296 ms, the successor led 47 ms after the order to stop. The rest passed before a client had a receipt, and that second had 8% idle and 16% steal time on
the successor. It accepts the clients' connections and resumes 63 channels then, with a backlog. Its split between those was not recorded.

A handover chooses by the order of the placement, and not by spare CPU time. The three restarts also ran back to back, so some leaders had not yet returned. The 260 ms
went to a successor that had started 0.7 s before, because all four followers were still connecting. The one that started first would have been the better choice.

### The highest rate

| Median of the 64 leaders | The process | Kernel and tunnel outside it | Steal | Idle |
|---|---|---|---|---|
| 75,000/s | 35% | 34% | 7% | 24% |
| 250,000/s | 40% | 35% | 11% | 14% |

A leader at 1,200 commands a second is thus almost as busy as one at 3,900: its cost is that of packets, and not of commands. In the profile of partition 0's leader at
250,000/s, applying entries was 31% of the process, or 12% of the machine, and system calls were 14%.

Partitions 2 and 61 fell behind, and had 80% of the commands above the p99. Their leaders had 15% steal time and 9% idle. No leader changed, and the generators and
stubs had 19% or more idle, the archive 10%. At 75,000/s the same two had half of the tail. The first 23 s of that trial overlapped a generator's checks; its last 30 s had p99s of 54 to 58 and 107 to 114 ms.

### The checker

`quorate check` notes each partition's replicas once, before its final reads. 45 s later placement by load moved a replica of partition 21, and the checker asked the
former node for a root until its timeout. It reported that as a failure of `recovery`, and skipped the sampled roots, the locks and the counts of divergences. Its ten other exercised
checks passed, on 104,799 commands and 27,439 roots. No node logged a divergence. The checker is not corrected.

## The first run

Commit `941d42f` on 300 two-core machines of the same kind in three zones, with five generators and three stubs. One run of 670 s offered 25,000 commands and
1,315 strong reads a second, and repeated each period three times. No command failed, and the generators' checks and `quorate check` passed. Times are in ms;
a fault's cell is its worst interval of 5 s.

| Period | Single p99 | Cross p99 | p99 on partitions that kept their leader | Longest gap |
|---|---|---|---|---|
| The floor, once; range over the generators | 15 to 21 | 31 to 35 | | |
| No fault, 67 s; p50 is 8 to 9 | 28; 28; 28 | 48; 50; 51 | | 50; 54; 94 |
| The leaders of the seven busiest partitions are killed | 49; 52; 48 | 83; 92; 87 | 27; 29; 30 | 115; 171; 147 |
| They return and lead again | 108; 108; 120 | 161; 194; 179 | 29; 29; 32 | 82; 243; 144 |
| A zone is cut off | 316; 309; 539 | 377; 415; 625 | 40; 45; 46 | 447; 709; 820 |
| The busiest leader's process restarts meanwhile | 1,661; 4,219; 34 | 1,889; 3,775; 59 | 36; 34; 36 | 1,857; 3,840; 59 |
| A deployment, in 33 to 45 s | 57; 59; 71 | 96; 93; 110 | | 120; 73; 86 |
| A rolling restart of all nodes, in 19 to 23 s | 286; 612; 292 | 709; 779; 637 | | 336; 502; 371 |

Higher rates, for 60 s each with `--provider-skew 0.5`:

| Commands a second | p50 | Single p99 | Cross p99 | Payouts waiting at the end |
|---|---|---|---|---|
| 50,000 | 12 | 44 | 87 | 13,000 |
| 100,000 | 19 | 67 | 142 | 19,000 |
| 250,000 | 36 | 469 | 1,892 | 1.1 million |

### Its causes

| Build | p50 | p99 single | p99 cross | The floor's p99 in that cluster |
|---|---|---|---|---|
| `10794c2`, single payout calls | 14–15 | 46–62 | 80–108 | 18–19; 38–39 |
| `80a6a63`: execution on append, bulk calls | 9–11 | 32–42 | 52–68 | The same |
| `941d42f`: also the relief of a hot leader | 8–9 | 28 | 48–51 | 15–21; 31–35 |

Times are in ms. The first two rows are ranges over five generators in one run of 60 s; the third is three merged periods of 67 s, on other machines.
So the last step is not the relief's own gain: [hot-leader.md](hot-leader.md) could show none. The floor ran once in each cluster.

The load of the last run began 80 s late, because the generators started before the module was deployed. It lasted 670 s, of which 220 s had no fault.

| Target | Result | Cause |
|---|---|---|
| p99 within 1.5 times the floor's | 1.8 and 1.5 to 1.6 times the median generator's | The hot leader's machine is 79% busy, and sends 22,000 packets a second. [short-path.md](short-path.md) has its stages. |
| Strong reads at the floor's p99 | 27 ms against 16 | A read waits for the next entry, and so takes as long as a claim. |
| Leader killed: 250 ms | 115, 171, 147 | Met |
| Zone cut off: 500 ms | 447, 709, 820 | Not traced. Applying each cut took 3 s, so it probably reached the machines at different times. On nine machines a paused zone took 326 to 432 ms ([failover.md](failover.md)). |
| p99 under a fault within twice the normal | Met for the partitions without a failed leader; up to 4.3 times over all when killed leaders return | The returned nodes take their leadership back after about 5 s. Their read caches are then nearly empty, which was not confirmed as the cause. |
| One more restart during the cut | 1,857, 3,840, 59 | With no spare voter, the partition waits for the process: 0.6 and 1.6 s until it served, 0.2 to 0.4 s for its module, and in the second case an apply loop that was still behind 1.9 s later. The third zone held only one of its replicas. |
| Deployment: 100 ms | 120, 73, 86 | Not traced. The worst stall fell into the first 10 s, while the machines compile on their two cores. |
| Rolling restart: 100 ms | 336, 502, 371 | About 25 nodes restart each second, and restarted replicas of the two busiest partitions logged stalled apply loops. Not traced further; a lower `--concurrency` was not tried. |
| 250,000/s with both p99s within 100 ms | 50,000/s | A claim across partitions takes three entries. At 250,000/s one sampled machine was 78% busy, 44 points of that in the kernel. |

Placement by load made one move in the whole run, of a replica of partition 61. No partition had a cold start.

**Where the design was wrong:** sharing the entry's round was meant to make strong reads cheaper. It saves their messages, but on one machine beside
25,000 commands/s their p50 rose from 2.6 to 8 ms: the read now also waits for the slot, a sync and the followers' execution. `10794c2`'s separate round had none of these.

The runs on five machines are in [five-machine-latency.md](five-machine-latency.md).

## Simulator

Seeds 800000 to 805999 at `94aa0f0` found a [deadlock](silent-voters.md) and a wrong check. Seeds 900000 to 910001 at `941d42f` found one more
[wrong check](changed-tests.md), and no fault of the system. That seed passes with the corrected check; the others were not run again.

| Commit | Seeds | Failures |
|---|---|---|
| `b7f1793` | 700 from 990000 | 990058: [a wrong answer](adopted-suffix.md), since fixed |
| `c438c75` | 2,751 from 1000000, and 3,000 from 1006000 | 1006173: [a wrong fault](changed-tests.md#a-delayed-message-made-an-even-rollback-uneven) |
| `dedcba0` | 10,000 from 1100000; no count was zero | 1102159: [a wrong check](changed-tests.md#a-partition-that-kept-its-epoch-had-a-cold-start-later). The others were not run again. |
| `59c6d85`, with that check replaced | 3,000 from 1200000 | None |
