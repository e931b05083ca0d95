# K20: an old disk and a lagging follower forced a cold start

The simulator had shown it. On three real processes of `fc25118` with a log of 2 MiB, one follower lagged past compaction and the other returned with an old disk.
The partition began a new epoch.

## Cause

The snapshot waited for the digest of the replica with the old disk, whose admission waited for the snapshot.

## Fix

A request for admission now names the end of the replica's log. If that is before the leader's log, the replica counts as one that needs a snapshot, and is no witness.
That adds no risk: after the cold start it needed a snapshot too, and the same digests sufficed. A digest that it has already reported still counts.

`TestOldDiskAndLaggingFollowerNeedNoColdStart` fails without the fix, and the real processes now keep their epoch. The simulator compares the epochs in this case again.

## A reboot of the only other witness

Its digest was needed, and it applied nothing before its admission, so the leader began a cold start after 3 s.

A comparison's position is committed, so a log that holds that index and term is committed up to it. The replica now applies those entries and hashes its state without a
membership (`internal/protocol/replica/witness.go`). It appends nothing and casts no vote. Its reports say that it needs no admission, so the leader waits for a long hash too.
An older build does neither, and gets the cold start as before.

`TestRebootedWitnessConfirmsASnapshotWithoutAColdStart` fails without the fix. Three real processes now keep their epoch, and began a new one without it.

## A witness whose log lacks the position

Its disk was within the leader's log, so it counted as a witness, but it could not reach the position before its admission. Ignoring it would copy a diverged leader's state into a majority.

After 300 ms without a commit, the leader now answers its requests with the committed entries up to the position. The replica appends them and takes a new Raft ID, because a rejoin's
term rests on a log that has not changed since the request. It replaces no applied entry, and none if its log has a later term than the position.

`models/recovery.pml` has the new step, and without that last rule an older epoch keeps a quorum (`WITHOUT_ORDER_OF_COMMITTED_ENTRIES`).

**Cost:** One new message, which an older build ignores. The cold start remains for such a build, and for a log that is from another history.

**Tests:** `TestOldDiskOfTheOnlyWitnessCausesNoColdStart` and `TestWitnessWithEntriesThatNeverCommittedCausesNoColdStart` fail without the fix, and the other tests of
`internal/protocol/replica/witness_test.go` cover its guards. The simulator's exemption is gone: it compares the epochs of every group after a restart with an old disk. 400 new seeds never reached the new message, so only these tests and the model cover it.
