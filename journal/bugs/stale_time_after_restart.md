# modules/stale_time_after_restart

**Found by** an independent model tester. Over 300 of 2,000 commands that read a remote row under `ctx.NewID()` committed with a time before that of a write that they read.

**Cause.** Such a key changes with the time, so each run misses another row. The decider then repeated the run with the first run's time, on rows of the present.

**Fix.** From protocol 3, a miss that depends on the time fetches a range: the next 256 rows of the table, and then its first 256. The range answers every point read and scan that it covers, so the run keeps the current
time. That includes keys that rise with the time, scans from such a key, and any key of a small table. It costs these commands one or two more attempts.

**Second fix.** A key that neither range covers, or [an entity ID that depends on the time](generated_entity_never_commits.md), still got the first run's time. Such a run is now
never final (`internal/core/run_clock.go`). The decider picks a time ahead, the request discovers its reads for that time, and the run waits as a stored message.
When an entry or a message takes the run clock past that time, the clock stops there and the run is repeated. Every earlier local write then has an earlier time, every later run
a later one, and the remote rows have been locked since before it. A late attempt is scheduled again, up to twice as far ahead.

Rejected without being built: a time of the last write in each entity, which costs every command a write and starves on a busy entity; and committing at once with the future time,
which later runs would precede.

**Cost.** Such a command discovers its reads at least twice, and holds its locks for up to 1 s more. Younger transactions cannot lock its entities on the decider while it waits.

**Tests.** `TestRemoteKeyThatDependsOnTheTimeKeepsNoEarlierTime` in `internal/core` failed before the first fix, and `TestRemoteReadThatDependsOnTheTimeEqualsALocalOne` checks the ranges.
`TestRemoteKeyThatHashesTheTimeKeepsNoEarlierTimeInALargeTable` and `TestTimesOfAnEntityAscendWithSkewedClocksAndReadsThatDependOnTheTime` fail without the second.
On three real processes, 564 of 2,000 commands that name an entity by `ctx.NewID` beside one busy account preceded a write that they read; now none does.
