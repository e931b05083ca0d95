# Liveness and the token lease

## Problem

With three of five nodes dead, status showed no node as down. A node that was cut off accepted a revoked token without end.
Both need the same fact: which nodes this one is in contact with.

## Who knows that a node is down

| Option | Verdict |
|---|---|
| The control leader's reports | There is no control leader in exactly the outage that matters. |
| Probe every node for each status request | 300 connections for each poll of each console. |
| Direct heartbeats | A node of a large cluster hears at most about 22 others. |
| Heartbeats relay the age of the last contact with each node | Chosen. No new message; two varints for each live node in a heartbeat. |

An age gains one interval at each hop, so copies that circulate cannot keep a dead node alive. A test with 30 nodes and no
control group checks that every survivor has the exact set after 5 s.

## When a node may trust its tokens

| Option | Only the control group has no majority | A node is cut off |
|---|---|---|
| No bound, as before | Clients continue | Revoked tokens work without end |
| A lease from the control leader | Every client stops after the lease: the control group would be on the data path | Bounded |
| A lease while most nodes are up | Clients continue | Bounded; but it also ends while the control group is well and most nodes are dead |
| That, or half of the control replicas are up | Clients continue | Bounded. Chosen. |

The costs that remain:

- With most nodes and most control replicas dead, the survivors refuse clients after 30 s, although a partition may still have its
  majority among them. From their side, the others may be alive and revoking.
- A split can leave the control group with the smaller side. The larger side then keeps its lease, as in a control outage.
  `token revoke` sees that half of the nodes are down, tells each node itself, and fails naming those that it cannot reach.
- Status, metrics and a forced recovery stay allowed without a lease, since an operator needs them in that state. They hold no
  patient data. A revocation is refused, or a revoked administrator could revoke everyone else through an isolated node.

30 s is a judgement, not a measurement: far above an election or a restart, and short against the time to notice a stolen token.
The refusal is `unavailable`, not `unauthenticated`, so that clients move to another node.

Wrong guess: that renewing on the 100 ms tick was enough. A restarted node refused its first request, which a test of the
clock guard caught. It now also evaluates at its start, and on each heartbeat while it has no lease.

Second wrong guess: that "most nodes" could be strict. `TestRollbackOfOnePartitionWhileItsPeerIsPaused` pauses three of six nodes, and the
other three, a whole partition, then refused every token. Half of the nodes now suffice. `token revoke` already told each node itself when half were down.
