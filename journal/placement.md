# Moving replicas, and gossip at 300 nodes

## Problem

Each group's machines were a constant of the config file, and the cold start relied on that: it asked "the five machines".
Once machines change, five former members can come back and start a second history. Gossip was all-to-all: with 300 nodes,
299 outgoing and 299 incoming connections on each node, a ping on each twice a second, and a heartbeat to a given peer only
every 3.8 s.

## Which machines a cold start asks

| Option | Verdict |
|---|---|
| The control group says | Recovery would need the control group, which has to move and cold-start too. Not built. |
| Each move is a cold start | Sets the dedup fence, so every move would end commands as `too_old`. Not built. |
| Keep a list of the log's configuration entries, and truncate it with the log | Needs truncation, compaction and snapshots to agree. Dropped on paper. |
| Keep only the latest configuration seen, by term and index | Chosen. It needs no truncation, because a leader proposes a change only after applying an entry of its own term. Peers can pass it on. |

Two details were not obvious. The entry that leaves a joint configuration must not count before it commits. And a
replaced machine must keep its metadata after deleting its data: otherwise it counts as merely empty, and one old disk among
former members is enough for a second history.

The model (`models/replacement.pml`) found one fault in the first implementation. A replica that refused because it knew a later
configuration was counted like a silent one, so with five machines two old disks and one refusal still made a quorum. The poll
normally prevents that, but safety must not rest on the poll. The refusal now carries the configuration and ends the attempt.
The model's first counter-example was its own mistake: it let a command after the leaving entry reveal the new set.

## Who drives a move

The control group only publishes a target, and each group's leader converges on it. A stale target can then waste work but
not lose data, and a control group that loses the end of its log needs no repair. The first version let a new machine ask
the target's nodes for admission. With one replica the target is only that machine, and the move hung; the leader now invites it.

A replaced leader hands over inside the joint configuration, not before it. That is the only order that works for one replica.

Balancing would undo the hand-made placements of some benchmarks and tests, hence `disable_balancing`.

## Gossip

A broadcast by each new leader needs a connection to every node, or 299 TLS handshakes at the moment of a failover. Routing
through the control group would put it on the data path. Relaying over a fixed ring needs neither.
Relayed claims first carried an age, on paper, but each hop loses its transit time and a paused node loses much more. They
carry the leader's heartbeat count instead.

## Side effects

One extra metadata write for each configuration entry shifted the random order in a test of stalled apply loops, and showed that
a follower could report its stall one probe interval after the leader had detected its own. A follower now declines leadership earlier.

The load generator's verification kept the placement from its start, and waited for a replica that had moved.
