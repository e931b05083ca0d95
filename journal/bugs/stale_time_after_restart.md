# modules/stale_time_after_restart

**Found by** an independent model tester. Over 300 of 2,000 commands that read a remote row under `ctx.NewID()` committed with a time before that of a write that they read.

**Cause.** Such a key changes with the time, so each run misses another row. The decider then repeated the run with the first run's time, on rows of the present.

**Fix.** From protocol 3, a miss that depends on the time fetches a range: the next 256 rows of the table, and then its first 256. The range answers every point read and scan that it covers, so the run keeps the current
time. That includes keys that rise with the time, scans from such a key, and any key of a small table. It costs these commands one or two more attempts.

**What stays open.** A key that neither range covers, such as a hash of the time in a large table, still gets the first run's time, as does
[an entity ID that depends on the time](generated_entity_never_commits.md). Rows carry no time of their last write, so that run cannot be validated. Moving the
decider to the key's partition would lock the contended last entity, and cannot help keys on two partitions. Refusing would stop commands that work today.

**Tests.** `TestRemoteKeyThatDependsOnTheTimeKeepsNoEarlierTime` in `internal/core` failed before the fix, and `TestRemoteReadThatDependsOnTheTimeEqualsALocalOne` checks the ranges.
`TestRemoteKeyThatHashesTheTimeKeepsNoEarlierTimeInALargeTable` is the expected failure. The script passes with 0 of 2,000.
