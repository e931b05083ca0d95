# K19: a running majority waits for a second witness of a snapshot

The simulator had shown it. On three real processes with a log of 2 MiB, at `fc25118` and now, one follower lagged past compaction and the other was killed.
No command succeeded in 30 s.

## Cause

The quorum needs the lagging follower, and its snapshot needs a second replica's digest.

## Fix

While a group is degraded, every replica keeps a [confirmed checkpoint](../confirmed-checkpoints.md) on disk, and a lone survivor sends that. It applies from protocol 4.

## Earlier attempts

| Option | Verdict |
|---|---|
| Send on the leader's digest after a timeout | Built, as `minAgreeingCount = 1`. It ends the stall, but a diverged leader then copies its state: `TestDivergedLeaderWithoutAWitnessDoesNotSpreadItsState` fails. The two running replicas cannot tell the cases apart. |
| Keep the log for an absent follower | Its size has no bound, so a full disk would replace the wait. |
| Keep an incremental hash of the whole state in the output digest, and check the snapshot against it | Prototyped, at about 4 µs a claim. It is not enough: the survivor cannot show that another replica had that hash at its last entry. The proof must be of an earlier position. |
| Before each compaction past an absent follower, confirm a snapshot and keep it open | Built and withdrawn; see below. |
| Let the follower acknowledge entries before it has a state | They would commit, but no receipt could leave: that needs a second replica's output digest, computed from a state that is not the leader's copy. |
| Replay the archive on the follower | Sound if the archive reaches the leader's log, but the archive is optional, and may lag. Not built. |

The commit "Keep a confirmed snapshot for a follower that lags past compaction" has that attempt, and the next reverts it. In the replica tests, with one follower lagging:

| Fault | Result |
|---|---|
| The other follower dies as the lagging one returns | The group commits, so the test of this bug passes. |
| The leader also diverges | The group commits, and the follower's state is right. |
| The other follower dies 10 s earlier | It stalls: the snapshot ends with the leadership. |
| The leader dies | It stalls: the other follower has no snapshot. |

The last two are the usual cases. To cover them, every replica would have to hold a snapshot and up to 1 GiB more log throughout each outage of a follower, and a restart of the
survivor would still stall. Five tests that require that nothing is installed without a witness also failed.

## Tests

`TestCheckpointIsConfirmedBeforeTheLogIsCompacted` is the former expected failure, and `TestLastWitnessSendsItsConfirmedCheckpoint` has the other cases above.
The simulator's fault `last_witness_with_lagging_peers` requires service, and its `startMissingWitnesses` remains only for earlier protocols.
