# The upgrade of a large cluster stopped at its first node

`operations/upgrade_large_cluster`. Found by an independent model tester, on real processes.

## How it showed

Among 15 nodes of the first release, the first upgraded one never became ready.

## Cause

Its neighbors relayed no contacts, so it counted most members as down, and got no token lease.

## Fix

While a neighbor does not relay, in a cluster of over nine nodes, a node also has the lease if it hears half of its neighbors and none has a newer catalog.

## Cost

While nodes of the first release remain, an upgraded node that is cut off together with most of its neighbors keeps accepting tokens.

## Tests

`TestNodeHasATokenLeaseAmongNeighborsOfTheFirstRelease`, with 15 nodes.
