# A node stopped learning leaders in a cluster of over nine

`operations/drained_node_loses_leaders`. Found by an independent model tester, on real processes.

## How it showed

A drained node of ten was never ready. After the loss of a zone, 7 of 8 survivors were not (`operations/zone_loss_splits_gossip`).

## Cause

A node relayed leaders' claims only if it lacked a neighbor itself. One that hears everyone can be another's only path.

## Fix

Every node relays unless the cluster is a full mesh.

## Cost

Larger heartbeats from those nodes.

## Tests

`TestNodeLearnsLeadersFromNeighborsThatHearEveryNode`, with 15 nodes.
