# Placing leaders by their work

## Problem

On 30 machines, the hottest partition's leader also led nine others, while the other replica in its region led one. After a region's loss on 15 machines, three of five machines led 59 of 64 partitions,
and the one with four cores stolen led the two hottest. A new cluster moved 62 replicas in its first seconds.

| Cause | Where |
|---|---|
| Leaders were balanced by count. [Load](load-placement.md) moved one only after 15 s above 60% with a delay, and the node then had to settle again. | `balanceLeaders`, `load.go` |
| Nothing was planned during the first 30 s of a region's loss, which counted as a mass outage. | `Plan` |
| The longest log wins an election, and the winner handed over to no near voter but the first of the target. | `findPreferredPeer` |
| Stolen time counted as busy, and a CPU quota as GOMAXPROCS, which is rounded up to 2. | `getIdleShare` |

## Design

The inputs do not depend on who leads, so nothing has to settle, and there are no marks or cooldowns. A partition's cost is the median of its replicas' work.
A node's capacity is its cores or quota, less stolen time and other programs, at its speed relative to the median replica. The package comment of `topology/leaders` has the rules.
The same function orders the successors, for a cluster without its best region, and `GroupPlacement.acting_leader` makes an election's winner hand over to them.

| Option | Verdict |
|---|---|
| Act on each machine's busy share | The old design. A leader that overloads any node needs a cooldown, and nodes on one machine all measure the same. |
| Single moves | Cannot separate two hot leaders if the receiver must first shed its own. A relief is a chain. |
| One margin | Leaves the result at the edge of the margin, where noise starts the next move. A second, smaller margin finishes the job. |
| Let a leader hand over to the first ready voter of the target | Built, and undone. A first voter that reaches one peer then caused 8 elections in 20 s (`TestLeadershipMovesAndSettles`), since each winner passed leadership back toward it. |
| Move no replicas | Built first. Followers alone then fill a weak node, and a hot leader's node keeps twelve. Replicas now leave a node that stays above 70%. |
| Vary each node's partner in its zone | Kept. Two nodes shared 9 of their 13 groups, so the two hottest partitions often had the same pair. With 24 seeds on 30 nodes, it lowered the most loaded node by 2%, and by 5 to 8% after a loss. A leader has a third more peers. |
| Any leader may leave a saturated region | Built, and undone. In the model, the hot provider's leader left for a gain of 5 points, and 40% of all commands would have paid the distance. |
| Trust a node's speed at once | Built, and undone. On real processes, nodes that had just caught up seemed slow, and a region's return left 7 to 17 leaders on equal nodes. It now counts in full after a minute. That run was not repeated. |

## In the model

`go test ./internal/protocol/topology -run '^$' -bench LeaderPlacement -benchtime 12x` runs the real planner on eight-core machines in three regions, with 40,000 providers (Zipf 0.99) and 25% noise.
The old planner ran on the same model and loads, with a delay that grows with the load. The model lets its elections follow the target, and its replicas move at once, both of which favor it.
Cells are old → new, as means of 12 seeds, or of one for 300 nodes. A ratio is the most loaded node's utilization over a lower bound for the present replicas.

| Nodes, partitions, commands/s | Ratio after 10 s | After 2 minutes | Worst seed | At a region's loss | 5 s after it, with 4 cores stolen | Handovers | In the next 2 minutes |
|---|---|---|---|---|---|---|---|
| 15, 64, 100,000 | 1.18 → 1.08 | 1.17 → 1.07 | 1.23 → 1.13 | 1.19 → 1.08 | 1.42 → 1.09 | 1 → 10 | 0.3 → 0 |
| 30, 64, 100,000 | 1.21 → 1.06 | 1.21 → 1.03 | 1.40 → 1.09 | 1.25 → 1.07 | 1.32 → 1.11 | 0 → 19 | 0 → 0 |
| 30, 64, 250,000 | 1.24 → 1.02 | 1.02 → 1.01 | 1.20 → 1.03 | 1.22 → 1.01 | 1.34 → 1.09 | 34 → 28 | 3.8 → 0 |
| The same, 100,000, of which one provider has 40% | 1.05 → 1.01 | 1.00 → 1.00 | 1.01 → 1.01 | 1.07 → 1.01 | 1.06 → 1.00 | 5 → 30 | 0.2 → 0 |
| 300, 1,024, 500,000 | 1.02 → 1.00 | 1.02 → 1.00 | | 1.04 → 1.00 | 1.04 → 1.00 | 0 → 321 | 0 → 0 |

Against the best placement of replicas too, the new ratios after 2 minutes are 1.07, 1.15, 1.14, 1.01 and 1.03: the hottest leader's node keeps its followers while it is below 70%.
At 250,000 the old planner ended slightly lower, at a utilization of 0.53 against 0.54, since it may leave the region from 60% busy.
On 200 small inputs, the result is on average 0.9 points above the exhaustive optimum, and at most 8.4.

## On real processes

All nodes shared four cores of a busy machine, so these runs show where leaders go, and no gain in latency. Each ran once, and passed its checks.

| Run | Old | New |
|---|---|---|
| 15 nodes in three regions, 64 partitions: replicas moved after creation | 60 | 0, with `zone_order` |
| Leaders on each node of the next region, 2 s after the loss | 11, 16, 13, 17, 7 | 11, 15, 13, 11, 14 |
| From 4 s to 15 s after it | The same | 13, 13, 13, 13, 12 |
| Three nodes with one processor each; one of 16 partitions has 40% of 6,000/s: partitions that its node leads | 5 | 3, after 4 handovers |

## What it costs

Outside its tests, `topology` lost 566 lines and gained 907. Ten constants went, and 17 came, with three more for the measurement of capacity. Two replicated marks went, and one field came.
So this is no smaller than the rules that it replaces, but it has no feedback, and one function to test.

- With 300 nodes and 1,024 partitions, a round of `Plan` takes 25 ms on a busy machine. The whole benchmark took 52 to 62 s, against 33 s.
- Among [stalling hosts](bugs/stalling_hosts_move_leaders.md), two seeds moved 4.7 and 8.8 leaders a minute. The old rules moved 3.5, in another load model.
- In an overload of five nodes on two cores, up to 17 leaders moved in a run.

## Limits

- Creation cannot know the round trips, because no node runs yet. Without `zone_order`, distant regions still move their empty replicas, and a wrong order is corrected only after `replace_after`.
  Writing 2, 2 and 1 for every cluster would leave near zones uneven.
- A stall that shows only once a node leads [cannot be predicted](bugs/handover_to_slow_node_stalls.md).
- Memory and disk speed are not weighed, and the penalty for slow nodes remains a rule of its own, whose result is a tier.
- Stolen time and quotas were tested from samples and files, not on a host that has them.
