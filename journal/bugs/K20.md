# K20: an old disk and a lagging follower forced a cold start

The simulator had shown it. On three real processes of `fc25118` with a log of 2 MiB, one follower lagged past compaction and the other returned with an old disk.
The partition began a new epoch.

## Cause

The snapshot waited for the digest of the replica with the old disk, whose admission waited for the snapshot.

## Fix

A request for admission now names the end of the replica's log. If that is before the leader's log, the replica counts as one that needs a snapshot, and is no witness.
That adds no risk: after the cold start it needed a snapshot too, and the same digests sufficed. A digest that it has already reported still counts.

`TestOldDiskAndLaggingFollowerNeedNoColdStart` fails without the fix, and the real processes now keep their epoch. The simulator compares the epochs in this case again.

## What remains

If the only other witness has rebooted and is still within the log, its digest is needed, and the leader still begins a cold start after 3 s. The real processes showed that too.
Ignoring that witness would risk a wrong state. Letting it append before its admission would break the rule on which a rejoin's term rests, that the log has not changed since the request.
`TestKnownBugRebootOfTheOnlyWitnessCausesAColdStart` shows it, and the simulator exempts only this case.
