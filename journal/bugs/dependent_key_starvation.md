# modules/dependent_key_starvation

**Found by** an independent model tester. A command that read a member's row under a busy provider's next invoice number never committed.

**Cause.** The decider holds no lock, so the number had changed whenever the attempt returned with the row.

**Fix** (protocol 3, `internal/core/decider_change.go`). If after 1 s a run misses a row and leaves 16 discovered reads unused, that row's partition decides,
and the counter arrives locked, with the run's other local reads. The attempt keeps the first decider's seed, or the change would draw a random branch again. If the change does not help, the request begins afresh.

**Two regressions** of the first version, which changed after two unused reads, were found by another model tester. Eight clients cause that routinely, and commit without it.

- `modules/decider_change_restarts_each_read`: each read of the old decider then cost a restart, and 80 to 90% of the rate was lost.
- `modules/decider_change_strands_lock`: an outage of the members' partition left up to 7 of 8 providers locked.

Hence the threshold and the carried reads. `TestBusyLastEntityIsNotLockedBeforeARequestStarves` and `TestChangeOfTheDeciderBringsTheReadsOfTheLastEntity` failed before them.

**Cost.** A starving command takes about a second, and locks the busy entity for a round trip. An outage of the new decider can still strand that lock.

**Tests.** `TestRemoteKeyMayDependOnABusyRow` in `internal/core` failed before the fix. The script passes with 4 of 4.

**Open: `dependent_keys_on_two_partitions`.** With such keys on two partitions, the decider alternates, and the counter is unlocked between two attempts
unless it is on the home. A handler with over 256 undeclared reads of the decider before the key, or over 64 reads to discover after it, also still starves. A fix must keep a lock across restarts, which changes when holds end, and was not attempted.
`TestRemoteKeysOnTwoPartitionsMayDependOnABusyRow` is the expected failure.
