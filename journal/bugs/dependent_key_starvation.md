# modules/dependent_key_starvation

**Found by** an independent model tester. A command that read a member's row under a busy provider's next invoice number never committed.

**Cause.** The decider holds no lock, so the number had changed whenever the attempt returned with the row.

**Fix** (protocol 3, `internal/core/decider_change.go`). If a run misses a row and has left two discovered reads unused, that row's partition decides,
and the counter arrives locked. The attempt keeps the first decider's seed, or the change would draw a random branch again. After 64 further reads it returns to
the last entity, whose reads are not limited.

**Cost.** Several attempts, and a lock on the busy entity for a round trip.

**Tests.** `TestRemoteKeyMayDependOnABusyRow` in `internal/core` failed before the fix. The script passes with 4 of 4.

**Open: `dependent_keys_on_two_partitions`.** With such keys on two partitions, the decider alternates, and the counter is unlocked between two attempts
unless it is on the home. A fix must keep a lock across restarts, which changes when holds end, and was not attempted.
`TestRemoteKeysOnTwoPartitionsMayDependOnABusyRow` is the expected failure.
