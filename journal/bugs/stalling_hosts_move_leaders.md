# Hosts that stall for seconds move and gather leaders

`stalling_hosts_move_leaders`. **Found by** the [runs on 15 machines](../tail-at-full-size.md#what-stands-in-the-way). No release had it.

**How it showed.** Under a steady load, about ten leaders moved each minute, 18 of them to another region for one stall. Two nodes led 46 of 64 partitions, and six replicas moved by load.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A node was compared with what the others did in the same 3.5 s, although they stall as badly at other times. | Its delays must have cost four times as much as the median node's, over about 10 minutes. On quiet hosts that is 0, and nothing changes. |
| Leaders left the region as soon as the delay exceeded the round trip, and then paid that for 30 s at least, and for as long as any delay recurred. | They leave once staying has cost as much as those 30 s, and return when the average has halved. |
| Nothing bounded what the other nodes received. | A node takes leaders from a slow one, or its place as a zone's first successor, up to 1.5 times an even share. This replaces the early end of penalties. |
| Placement by load answered the same delay, since stolen time counts as busy, and its marks never expire. | It skips a node whose delay a penalty judges. |

**Measured.** A model of 15 hosts and 60 partitions runs the planner. Each host stalls after 40 s on average, for a median of 5 s with a median delay of 8 ms, both log-normal. Eight seeds ran for 10 minutes each, after two of warm-up.

| | Before | After |
|---|---|---|
| Leaders moved a minute | 64 | 3.5 |
| To another region, in all | 536 | 0 |
| Replicas moved, in all | 2 | 0 |
| Most leaders on one node, of an even 12 | 21 in each run | 13 to 20 |
| Mean cost of delay and distance to a command, without the handovers | 6.0 ms | 5.6 ms |

**A wrong guess.** Placement by load first skipped only the nodes whose stalls were usual in the whole cluster. A node that was usual in its region, and not in the cluster, then lost leaders by load, 17 of them to another region.

**Cost.** Among stalling hosts, one that stays slow keeps its leaders for longer; the test allows 90 s. With over a third of a region slow, some leaders stay on slow nodes. The first two minutes of a control leader still had 26 to 85 moves. The 15 machines were not run again.

**Tests.** `stalling_hosts_test.go` in `internal/protocol/topology`.
