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
and reports no overdue write, long round trip or overdue commit of its own. Stuck disks or slow links everywhere therefore move nothing.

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

## Placement by load

The processor share still estimates where a load fits, which is why [it settles](load-placement.md#why-it-settles). It no longer starts a move: the source must have had a delay for the whole 15 s, and the move must save more of it than it adds in distance.
