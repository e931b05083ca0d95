# A deletion that could not be undone left no backup

**Found by:** A model tester, on SeaweedFS behind a proxy that delayed one `DELETE`.

**Symptom.** `backup delete` of the later of two backups ran beside `backup prune`. No backup was left in 5 of 5 trials in which the slower command was killed, or had credentials that may only read and delete, as the fourth release advised.
A prune that was killed beside a restore with `--no-roll-forward` left only a discarded backup. Every trial passed without the overlap or, for the restore, without the kill.

**Cause.** [Two deletions](concurrent_deletions_leave_no_backup.md), or [a deletion and a restore](prune_during_restore.md), saw each other only after the manifest was deleted, and relied on writing it back.

**Fix.** A deletion first writes a marker, and then looks for its replacement's. A restore looks for one after its record.

| Case | Choice |
|---|---|
| The marker's write is denied, or [fails for another cause than space](unmarked_deletion_leaves_no_backup.md) | The backup is kept. Going on would keep old schedulers working, but loses both backups beside a `delete` that may write. |
| The location may be full | Only a backup with a later replacement is deleted, so that space can be freed. Every cycle has an earlier replacement. |
| A killed command leaves its marker | That backup replaces no other, until a later prune deletes it. A restore from it is refused only if it discards a later backup's history. |

The check after the deletion stays for the last two cases.

**Cost.** One write, one deletion and two listings for each deleted backup, and one listing for a restore. `prune` and `delete` need the right to write.

**Tests.** `TestConcurrentDeletionsKeepABackupWithoutAnUndo`, `TestPruneEndsAKilledDeletionEvenAtAFullLocation`, and `TestRestoreThatDiscardsABackupRefusesOneWhoseDeletionHasBegun` in `e2e`.
