# The founder of a grown cluster trusted a wrong clock

An independent model tester found it, with `recovery/grown_cluster_trusts_clock`. A cluster grew from one node to three, and n1 rebooted 8 hours ahead.
Two of 8 partitions then refused commands after the clock was corrected.

## Cause

The clock guard took its number of peers from the config, which lists only the founders. A node without peers trusts its clock at once.

## Fix

The guard gives its first verdict after the node has adopted its cached topology.

## Cost

After a restart, that founder needs a peer or `confirm-clock`, as every other node does.

## Test

`TestFounderOfAGrownClusterNeedsPeersToTrustItsClock` fails without the fix. The script now finds 0 fenced partitions.
