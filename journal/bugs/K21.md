# K21: one partition without a leader keeps every cold-started one down

The journal had reasoned it. Seven real processes with 8 partitions of three replicas lost their markers, and six returned. At `fc25118` and now, no partition served after 20 s,
although only three had a replica on the missing node.

## Cause

After a cold start, a partition serves only once every other has confirmed that no transaction was lost.

## Why it stays open

A cold start cannot tell a power loss from old copies of its disks, and old copies also lack every record of the peers with which the partition had transactions. Only each peer knows.
Serving without one would return, and build on, a state that lacks half of an acknowledged transaction: `TestLostHalfIsNotReadableWhileThePeerIsUnreachable` has that case, with the same local state.
Waiting loses nothing. Starting the missing machines or forcing the other partition's recovery ends it; a halted partition needs a restore.

Two relaxations were built and run against `internal/protocol/partition`. Each served without a committed half, so neither was kept:

| Relaxation | What fails |
|---|---|
| Wait only for the peers with which a channel is stored | `TestLostHalfIsNotReadableWhileThePeerIsUnreachable`; also `TestDeciderDoesNotAbortALostDecisionBeforeTheComparison`, and a lost session goes unnoticed |
| Accept a peer that agrees on its own channel, although it has halted over another | `TestHomeDoesNotServeIfTheNextPartitionLostTheAttemptToo` |

A timeout is the first with a delay. The archive cannot replace a peer either, since it lacks the newest entries. Only the witness of a third group, written before
each transaction is acknowledged, could; every transaction would then stop with that group. [K14](K14.md) is the same uncertainty on the other side of the channel.

## Test

`TestLimitUnreachablePartitionKeepsAColdStartedOneDown` is an expected failure.
