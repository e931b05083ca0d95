# K21: one partition without a leader keeps every cold-started one down

The journal had reasoned it. Seven real processes with 8 partitions of three replicas lost their markers, and six returned. At `fc25118` and now, no partition served after 20 s,
although only three had a replica on the missing node.

## Cause

After a cold start, a partition serves only once every other has confirmed that no transaction was lost.

## Why it stays open

A cold start cannot tell a power loss from old copies of its disks, and old copies also lack every record of the peers with which the partition had transactions. Only each peer knows.
Serving without one would return, and build on, a state that lacks half of an acknowledged transaction: `TestLostHalfIsNotReadableWhileThePeerIsUnreachable` has that case, with the same local state.
Waiting loses nothing. Starting the missing machines or forcing the other partition's recovery ends it; a halted partition needs a restore.

## Test

`TestKnownBugUnreachablePartitionKeepsAColdStartedOneDown` is an expected failure.
