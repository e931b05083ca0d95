# A checked dependent of an owner with another key inherits the mark of the earlier row

Open. `other_owner_inherits_dependent_mark`. **Found by** a model tester, on real processes, in the fix of [`reused_id_inherits_dependent_mark`](reused_id_inherits_dependent_mark.md).

**How it shows.** A member's claim expires, and its open appeal, which the provider keeps under the claim's ID, stays. Another member's claim reuses the ID, and overwrites the appeal.
Once that is closed, the next pass deletes it, although its claim is above the floor. With the same member, it stays. The claims example refuses such an ID, and is not affected.

**Cause.** The owner check asks only about the key of the deleted owner.

**Why no rule at the dependent removes it.** An update, after which the row must go, and an overwrite for another owner, after which it must stay, can be the same write.
Only the new owner's expiry handler names its dependents, and that runs once the owner is below the floor.

| Option, none built | Why not |
|---|---|
| A write removes the mark, as for an unchecked dependent | Every appeal that is closed after its claim has expired stays for good. |
| A written dependent stays for one more retention | Each such appeal stays that much longer than in earlier releases, and one whose new owner is kept, or dated ahead, still goes first. |
| Run the expiry handler at each write of an owner, and index its dependents | One more handler run and a transaction with the dependent's partition, for every claim. |

**Remedy.** A dependent whose key has its owner's entity ID and key can have no other owner. The manual says so.

**Test.** `TestKnownBugCheckedDependentOfAnOwnerWithAnotherKeyIsDeleted` in `internal/core`.
