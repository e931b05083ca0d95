# modules/dependent_key_starvation

**Found by** an independent model tester. A command that read a member's row under a busy provider's next invoice number never committed.

**Cause.** The decider holds no lock, so the number had changed whenever the attempt returned with the row.

**First fix.** The partition of the missing row became the decider, so that the counter arrived locked. Changing after two unused reads caused two regressions, which another
model tester found. Eight clients cause that routinely, and commit without it.

- `modules/decider_change_restarts_each_read`: each read of the old decider then cost a restart, and 80 to 90% of the rate was lost.
- `modules/decider_change_strands_lock`: an outage of the members' partition left up to 7 of 8 providers locked.

Hence a request counts as starving only with 16 unused reads after 1 s. [Retained locks](dependent_keys_on_two_partitions.md) have since replaced the change of the decider.

**Tests.** `TestRemoteKeyMayDependOnABusyRow` in `internal/core` failed before the first fix. `TestBusyLastEntityIsNotLockedBeforeARequestStarves` and
`TestReadsOfTheLastEntityDoNotProlongItsLock` cover the regressions.
