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
membership (`internal/replica/witness.go`). It appends nothing and casts no vote. Its reports say that it needs no admission, so the leader waits for a long hash too.
An older build does neither, and gets the cold start as before.

`TestRebootedWitnessConfirmsASnapshotWithoutAColdStart` fails without the fix. Three real processes now keep their epoch, and began a new one without it.

## What remains

If that witness returns with a disk that is within the leader's log but lacks the position, the group still has a cold start, which loses nothing.

- Ignoring the witness would copy a diverged leader's state into a majority.
- Letting it append before its admission would break the rule on which a rejoin's term rests, that the log has not changed since the request. It could append and then ask
  under a new ID. That second path of replication has not been modelled or built.

`TestKnownBugOldDiskOfTheOnlyWitnessCausesAColdStart` shows it, and the simulator's exemption applies only after an old disk that is within a member's log and lacks an entry that the member has applied.
