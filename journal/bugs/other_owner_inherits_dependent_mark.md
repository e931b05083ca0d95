# A checked dependent of an owner with another key inherits the mark of the earlier row

Partly open. `other_owner_inherits_dependent_mark`. **Found by** a model tester, on real processes, in the fix of [`reused_id_inherits_dependent_mark`](reused_id_inherits_dependent_mark.md).

**How it shows.** A member's claim expires, and its open appeal, which the provider keeps under the claim's ID, stays. Another member's claim reuses the ID, and overwrites the appeal.
Once that is closed, the next pass deletes it, although its claim is above the floor. With the same member, it stays. The claims example refuses such an ID, and is not affected.

**Cause.** The owner check asks only about the key of the deleted owner.

**Fix.** The mark has the time of the row's last write, and the row stays until the floor has passed it. An owner that names the row after that write, and is deleted, ends the wait: its round carries the write count.
So the dependent outlasts every new owner that is dated by the write and not kept. `sdktest` has the same rule.

**Cost.** An appeal that is closed after its claim has expired stays for one more retention.

**Open** for a new owner with another key that is dated after the write, or that its handler keeps. An update, after which the row must go, and an overwrite for that owner, after which it must stay, can be the same write.
Only the owner's expiry handler names its dependents. It runs below the floor, and need name none while it keeps the row, so no run of it shows that a dependent has no owner.

| Option | Why not |
|---|---|
| A write removes the mark, as for an unchecked dependent | Every appeal that is closed after its claim has expired stays for good. |
| Wait until every owner that existed at the write is gone | It needs all partitions, and one kept or far-dated row keeps all such appeals for good. |
| Run the expiry handler at each write of an owner, and index its dependents | One more run and a transaction for every claim, and the handler keeps an unpaid claim without naming any. |
| Record the dated rows that the dependent's run also writes, as its possible owners | The owner may be written by another command, as in the test, or before a send that writes the dependent. |
| While a written mark exists, offer every row above the floor to its handler, only for the names | A handler run for each row of the module, on all partitions. It would close the owner that is dated ahead, but not the kept one. |

**Remedy.** A dependent whose key has its owner's entity ID and key can have no other owner. The manual says so.

**Tests.** `TestCheckedDependentOfAnOwnerWithAnotherKeyLastsAsLongAsThatOwner` and `TestVerdictSparesACheckedDependentThatWasWrittenDuringItsRound` in `internal/core`, and `TestHarnessKeepsAWrittenDependentOfANewOwner`, fail without the fix.
`TestKnownBugCheckedDependentPrecedesAnotherOwnerThatIsDatedAhead` is the expected failure.
