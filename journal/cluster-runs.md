# Protocol 2 on 300 machines and on five

[Performance](../docs/performance.md#results) has the current figures. This file has the causes of the misses, and the runs that are not there.

## 300 machines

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

## Five machines

The p99 is 1.5 to 2.0 times that of the floor's neighbouring run within a partition, and 1.6 to 2.1 times across two; the target is 1.5. `10794c2` had 2.9 to 3.7.
[short-path.md](short-path.md) accounts for the rest by stage. PostgreSQL ran only on one machine, and the floor has neither reads nor a hot provider.

The runs with reads and with the hot provider used five other machines. The second with the hot provider had 143 refused attempts and 63 unknown outcomes, not traced.
A first series was discarded after three trials because the script's time slots were too short; its one measured trial, of `10794c2`, had a p99 of 74 ms over all commands.
The first trial with reads did not start, because the stub was not yet listening, and ran last instead. It was the fastest.

## Simulator

Seeds 800000 to 805999 at `94aa0f0` found a [deadlock](silent-voters.md) and a wrong check. Seeds 900000 to 910001 at `941d42f` found one more
[wrong check](changed-tests.md), and no fault of the system. That seed passes with the corrected check; the others were not run again.
