# Hosts that stall for seconds move and gather leaders

`stalling_hosts_move_leaders`. **Found by** the [runs on 15 machines](../tail-at-full-size.md#what-stands-in-the-way). No release had it.

**How it showed.** Under a steady load, about ten leaders moved each minute, 18 of them to another region for one stall. Two nodes led 46 of 64 partitions, and six replicas moved by load.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A node was compared with what the others did in the same 3.5 s, although they stall as badly at other times. | Its delays must have cost four times as much as the median node's, over about 10 minutes. On quiet hosts that is 0, and nothing changes. |
| Leaders left the region as soon as the delay exceeded the round trip, and then paid that for 30 s at least, and for as long as any delay recurred. | They leave once staying has cost as much as those 30 s, and return when the average has halved. |
| Nothing bounded what the other nodes received. | A node takes leaders from a slow one, or its place as a zone's first successor, up to 1.5 times an even share. This replaces the early end of penalties. |
| A process whose timers are late hands over within half a second, to peers that had been free of stalls for only 5 s. | A process that has begun stalling twice within 3 minutes takes over from none for as long. |
| Placement by load answered the same delay, since stolen time counts as busy, and its marks never expire. | It skips a node whose delay a penalty judges. |

**Measured.** A model of 15 hosts and 60 partitions runs the planner. Each host stalls after 40 s on average, for a median of 5 s with a median delay of 8 ms, both log-normal. Eight seeds ran for 10 minutes each, after two of warm-up.

| | Before | After |
|---|---|---|
| Leaders moved a minute | 64 | 3.5 |
| To another region, in all | 536 | 0 |
| Replicas moved, in all | 2 | 0 |
| Most leaders on one node, of an even 12 | 21 in each run | 13 to 20 |
| Mean cost of delay and distance to a command, without the handovers | 6.0 ms | 5.6 ms |

The late timers were measured in the simulated cluster of nine nodes and six partitions, with the other fixes. During each stall, a host was stopped for half of the time. Each cell is one run of 6 minutes: leaders moved, and one partition's mean and p99 latency in ms.

| Mean pause | Handover as before | With the fix | No such handover |
|---|---|---|---|
| 25 ms | 33; 27.3; 81 | 31; 27.3; 81 | 12; 27.1; 75 |
| 40 ms | 51; 27.1; 77 | 27; 27.3; 91 | 15; 27.8; 99 |
| 80 ms | 65; 31.7; 192 | 37; 31.5; 189 | 33; 31.6; 189 |

That handover gains nothing clear on such hosts. It stays for a single throttled leader among sound ones.

On real processes, nine nodes shared four cores of a busy machine, and a leader's node was stopped for a third of the time. At 200 commands a second, its leaders left after 7 s, and the median node's stalls had cost nothing.
At 400 a second, with a p99 of up to 318 ms before that stall, they stayed for its 30 s. That run recorded no delays, and the earlier build was not compared.

**A wrong guess.** Placement by load first skipped only the nodes whose stalls were usual in the whole cluster. A node that was usual in its region, and not in the cluster, then lost leaders by load, 17 of them to another region.

**Cost.** Among stalling hosts, one that stays slow keeps its leaders for longer; the test allows 90 s. With over a third of a region slow, some leaders stay on slow nodes. The first two minutes of a control leader still had 26 to 85 moves. The 15 machines were not run again.

**Tests.** `stalling_hosts_test.go` in `internal/protocol/topology`, and `TestStallsThatKeepVisitingEveryNodeMoveNoLeader` in `internal/protocol/node`.
