# A node was removed while it took a vote

`operations/remove_during_incoming_move`. Found by an independent model tester, on real processes.

## How it showed

`cluster remove` of a node during its first incoming move succeeded, and the move ended anyway. With one replica, the partition was lost.

## Cause

The planner cancelled the move on a report that could be 2 s old, and removed the node in the same round.

## Fix

The placement keeps the destinations of cancelled moves, and they count as replicas. A group's leader checks on its Raft loop, after adopting the target,
that none is a voter or learner and that no change is pending, and reports the catalog for which that holds. Only a report for the current topology clears them.
If the move has ended, the replica moves on as for any drain. A leader of an earlier release cannot report this, and gets 2 s to adopt the target.

## Cost

The removal of a cancelled move's destination waits for that group's leader. The topology has one more field, which earlier releases keep and ignore.

## Tests

`TestDestinationOfACancelledMoveIsNotRemovedWhileItCanTakeTheVote` forces the race, and failed before the fix.
