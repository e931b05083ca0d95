# A checked dependent of an owner with another key inherited the mark of the earlier row

`other_owner_inherits_dependent_mark`. **Found by** a model tester, on real processes, in the fix of [`reused_id_inherits_dependent_mark`](reused_id_inherits_dependent_mark.md).

**How it showed.** A member's claim expires, and its open appeal, which the provider keeps under the claim's ID, stays. Another member's claim reuses the ID, and overwrites the appeal.
Once that was closed, a pass deleted it, although its claim was above the floor. The claims example refuses such an ID, and was not affected.

**Cause.** The mark of a checked dependent survived a write, so that an update would not keep the row for good. But an update and an overwrite for a new owner can be the same write.
Only the owner's expiry handler names its dependents. It runs below the floor, and need name none while it keeps the row, so no run of it shows that a dependent has no owner.

**Fix.** A write removes the mark, as it does for an unchecked dependent. The row then stays until an owner names it again. That replaces the question to the owner's partition, its message, and three fields of the mark.
`sdktest` has the same rule.

**Cost.** An appeal that is closed after its claim has expired stays for good, unless the closing command deletes it or its table has a time field. The fourth release deleted it, but its manual forbade that write.
The changelog has the step. The claims example refuses a change once the provider's row is gone.

| Option | Why not |
|---|---|
| Keep the row until the floor has passed the write, and the deleted owner's key has no row | The first fix. It missed an owner with another key that is dated after the write, or that its handler keeps. |
| Wait until every owner that existed at the write is gone | It needs all partitions, and one kept or far-dated row keeps all such appeals for good too. |
| Run the expiry handler at each write of an owner, and index its dependents | One more run and a transaction for every claim, and the handler keeps an unpaid claim without naming any. |
| Record the dated rows that the dependent's run also writes, as its possible owners | The owner may be written by another command, as in the test, or before a send that writes the dependent. |
| While a written mark exists, offer every row above the floor to its handler, only for the names | A handler run for each row of the module, on all partitions. It would close the owner that is dated ahead, but not the kept one. |
| Keep the first fix where the dependent's key contains the owner's entity ID and key | A provider and a member can have the same ID. |

**Not covered.** A checked record that protocol 4 has stored does not show [the writes under that protocol](upgrade_deletes_written_dependent.md).

**Tests.** `TestWrittenDependentLastsAsLongAsAnyNewOwner` in `internal/core` fails without the fix. `TestHarnessKeepsAWrittenDependentOfANewOwner` has the case in `sdk/sdktest`.
