# Stopped, drained nodes stopped all payouts

`operations/drained_nodes_stop_payouts`. Found by: an independent model tester.

**How it showed.** With three of six nodes drained and stopped, 0 of 20 payouts were sent in 30 s.

**Cause.** The coordinator needed a majority of all registered nodes.

**Fix.** It needs the nodes that hold a majority of all replicas. Whenever every group has its quorum, the running nodes are such a set.

**Cost.** None.

**Test.** `TestStoppedNodesWithoutReplicasStopNoLease` fails without the fix. The script now has 20 paid.
