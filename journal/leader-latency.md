# Judging a leader by its commits and its node's delay

## Problem

Leaders were judged by heartbeats and by processor share, and neither says how soon a command finishes.

- A region with round trips above 1 s, or without large packets, kept its leaders and gave no receipt.
- A node that was stopped for a third of the time, in pauses of 15 ms, tripled the p99 and kept leading.
- On 15 machines, placement by load moved 349 leaders in 25 minutes, and those that it moved to another region caused a third of the slowest cross commands ([where the time goes](where-the-time-goes.md)).

## A leader that does not commit

The control group cannot decide this, since its own leader may be behind the fault. Each leader watches its own entries.

| Option | Verdict |
|---|---|
| Raft's transfer | Waits until the successor has the whole log, which is what fails. |
| Step down, and let the followers elect | The leader's neighbor has the longest log, wins, and has the same fault. A fault that all share would leave the group without a leader, and without strong reads. |
| Followers suspect a leader whose commit index stands still | They cannot tell a lost entry from an idle group. On a slow link it advances. |
| **Order a voter that lacks the entry to campaign** | Chosen. The others were rejected on paper. |

The voters that lack an uncommitted entry are a majority, so the one with the longest log among them can win. The leader gives the order only if that majority answers heartbeats, needs no snapshot,
and reports no overdue write, long round trip or overdue commit of its own. Stuck disks or slow links everywhere therefore move nothing, and [neither does a burst](bugs/burst_moves_sound_leader.md).

The voters that hold the entry are on the leader's side of the fault. Its heartbeat tells them so, and they decline leadership as long as it does. Otherwise the successor would hand over to one of them after 2 s, since their zone still has the best rank.

## A slow node

| Measure | Verdict |
|---|---|
| The lateness of the node's own timers | Exists already, for stalls above 25 ms, and acts within half a second. It misses a slow link. |
| The leader's commit latency | Depends on the load and the followers, and no follower has a figure to compare with. |
| The node's own round trips | It sends a heartbeat only while it runs, and its neighbor's reply arrives before the next pause. |
| **Its neighbors' round trips to it, beyond the least to its zone** | Chosen. Leaders and followers have the same figure, and the median of the neighbors ignores a slow observer. |

The control leader decides, because it can spread the leaders and keep its own balancing from returning them. The penalty is in the topology, so its successor does not return them either.
The least delay of 3.5 s is compared with twice the mean of the others. One stall affects the reports for only 2 s, and equal noise never reaches that factor.
Stalls of seconds that visit every host do, so [their history counts too](bugs/stalling_hosts_move_leaders.md).

## Placement by load

The processor share still estimates where a load fits, which is why [it settles](load-placement.md#why-it-settles). It no longer starts a move: the source must have had a delay for the whole 15 s, and the move must save more of it than it adds in distance.

Two further faults showed on 15 machines after a region's loss. The loss counted as a mass outage, which suspended all placement of leaders, so one node kept 21 of its 22 partitions' leaders at 88% busy.
Leaders are now balanced and relieved once the zone is lost. The marks of relief in the lost zone also kept the leaders from returning, and the loss now clears them.

## Spare replicas

An even spread gives a third of the partitions one replica in the leaders' region, and another third one in the next region.

| Option | Verdict |
|---|---|
| Mix the groups, so that no node is the only one of its region in all its groups | Evens the leaders out, and gives no partition a spare. |
| Place 2, 2 and 1 at creation | The round trips are unknown then, and near zones should stay even. |
| Move the replicas of every cluster | Copies two thirds of one replica of all data. |
| **Move them once the zones are ranked, while they are small** | Chosen. 64 partitions on nine nodes took 42 moves and 7 s. |

The best two regions then hold a fifth more replicas, and the third 40% fewer. The loss of either of the two leaves every partition a bare majority, instead of two thirds of them.

The first version (`ee027e0d`) emptied the worst of four zones, which would have cost five zones their survival of two losses. The second let moves by count and moves for a spare undo each other for ever.
No move between ranked zones now lowers a group's number of zones, and `TestFurtherZonesKeepTheirReplicas` checks that placements of 4 to 16 nodes in three to six zones settle.

## Measured

Nine nodes in three regions on 32 cores, at 3,000/s, with the busiest leader's node stopped for a third of the time. The builds alternated, and the host was noisier for the old one.
Cells are p50, single p99 and cross p99 in ms, 20 to 30 s into the stalls. The quietest undisturbed period of either build had 31, 35 and 67.

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `eea20bed` | 39, 99, 144 | 35, 98, 150 | 34, 101, 152 |
| The new build† | 35, 59, 103 | 31, 52, 88 | 32, 58, 96 |

† It was built before a rebase, and that commit was not kept. `729224dc` and `22bb9682` brought the penalty and the spare replicas to the main branch.

The leaders moved within 5 to 10 s, with a gap of at most 164 ms. The node still stalls as a follower. The penalty and the spare replicas were not timed apart.

On a busy machine, with all nodes on four cores, one run each:

| Case | Result |
|---|---|
| A one-way delay of 1 s to the leaders' region | Receipts and all leaders in the next region after 9 s; before, none in 60 s |
| Its links lose large packets | Receipts as soon as the four large claims had ended; before, none in 60 s |
| Nine nodes in three regions at 400/s; a follower stalls, then also the busiest leader | Single p99 of 57, 78 and 61 ms. The leader's 22 partitions moved within its region after 9 s, and did not return. |
| Five nodes at 2,000/s, at 6,000/s, and with all five stalling | No node counted as slow, and nothing moved by load. |

## Limits

- Ranks ignore bandwidth, so leaders [leave narrow links one by one](bugs/narrow_region_keeps_leaders.md). Before that, with 12 KB/s for each connection of the leaders' region, a claim of 900 lines committed in about 1 s, so the leaders left in one run of two, and returned. A client in another region paid that time twice, and half or more of its large claims timed out.
  In the run with a `replace_after` of 10 s, its requests also delayed its own region's acknowledgements, and that region counted as lost. With one of its votes dropped, no majority lay beyond the fault, and small claims through it timed out too.
- If all nodes of the leaders' region stall equally, the leaders stay until the zone's mean round trip costs it its rank.
- A cluster with large replicas keeps its even spread, and a stalling node keeps the partitions that have no other replica in its region, unless its delay exceeds about 10 ms.
