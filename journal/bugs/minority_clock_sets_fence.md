# Three wrong clocks of nine set the fence 8 hours ahead

An independent model tester found it at `fc25118`, with `recovery/minority_clock_sets_fence`: 2 to 8 of 8 partitions refused all commands after the clocks were corrected.

## Cause

Two agreeing peers made a clock trusted in a cluster of any size, so the nodes of one zone vouched for each other.

## Fix

A new baseline, after a reboot or a step, needs half of the node and its gossip neighbors. Two peers suffice only if they are trusted themselves, and only after
one lifetime of a reading, in which the others can object. That keeps `confirm-clock` on two nodes sufficient.

Comparing the reporters' clocks in the cold start was not built: it would not keep a leader of that zone from stamping entries.

## Cost

After a power loss of all nodes, no cold start begins until half of some node's neighborhood runs, or an operator confirms two clocks. In a large cluster, a node whose neighbors are mostly wrong can still be misled.

## Test

`TestZoneThatBootsFirstWithAWrongTimeIsNotTrusted` fails without the fix. The script now finds 0 fenced partitions.

**Still open.** Wrong neighbors are a case of [K4](K4.md), whose README line names them.
