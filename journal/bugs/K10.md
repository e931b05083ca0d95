# Other ways for a command that never ran to end as too_old

`K10`. Known from this journal; listed by an independent model tester.

## How it showed

By reading: after a Go context's deadline, after the TypeScript client's timeout, and at the fence of a command's second partition.

## Cause

A timeout that interrupts a retry makes its outcome unknown, so the ID is kept. Only Go's `RequestTimeout` had a margin without retries.
A home knew only its own fence, so it passed a fresh ID to a partition whose cold start had come later. That partition must answer
`too_old`, since it may have decided the attempt in lost history.

## Fix

The margin precedes whichever of the timeout and the context ends first, and TypeScript has it too (both from commit 9f5161b).
When a home logs a peer's new epoch, it bounds that peer's fence by the log time plus 1.75 s. Until then its leader refuses renewable
commands that declare an entity of another partition, as in [K9](K9.md).

That left undeclared reads, which a leader cannot foresee, and a leader that had restarted and lost the bound. From protocol 3 the bound is stored, and the leader marks each
renewable command before it in the entry. A marked command runs if it stays local, and is refused where it would begin an attempt.

A command that was passed on before its home learned of the cold start is in flight, and ends as `too_old` like any other: lost history may have decided it.

## Cost

After a partition's cold start, commands across partitions with renewable IDs wait about 1.25 s on every home.

## Tests

`TestContextDeadlineInterruptsNoRetryOfARefusedCommand`, `TestRenewableIDDoesNotMeetTheFenceOfAnotherPartition`,
`TestUndeclaredReadDoesNotMeetTheFenceOfAnotherPartition` and `TestBoundOfAPeerFenceSurvivesARestart` failed before the fix.
TypeScript has "the timeout interrupts no retry of a refused command".
