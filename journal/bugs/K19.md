# K19: a running majority waits for a second witness of a snapshot

The simulator had shown it. On three real processes with a log of 2 MiB, at `fc25118` and now, one follower lagged past compaction and the other was killed.
No command succeeded in 30 s.

## Cause

The quorum needs the lagging follower, and its snapshot needs a second replica's digest.

## Why it stays open

| Option | Verdict |
|---|---|
| Send on the leader's digest after a timeout | Built, as `minAgreeingCount = 1`. It ends the stall, but a diverged leader then copies its state: `TestDivergedLeaderWithoutAWitnessDoesNotSpreadItsState` fails. The two running replicas cannot tell the cases apart. |
| Keep the log for an absent follower | Its size has no bound, so a full disk would replace the wait. |
| Keep an incremental hash of the whole state in the output digest, and check the snapshot against it | Sound, but every write would have to read the value that it replaces. Not built. |
| Before each compaction past an absent follower, confirm a snapshot and keep it open | Sound, but two nodes would hash the whole state once for each `log_bytes`, and a restart of the leader loses the snapshot. Not built. |
| Let the follower acknowledge entries before it has a state | They would commit, but no receipt could leave: that needs a second replica's output digest, computed from a state that is not the leader's copy. |
| Replay the archive on the follower | Sound if the archive reaches the leader's log, but the archive is optional, and may lag. Not built. |

Nothing is lost: the group continues when the other follower returns, or after `cluster recover`. The simulator's `startMissingWitnesses` therefore stays.

## Test

`TestKnownBugRunningMajorityWaitsForASecondWitness` is an expected failure.
