# `backup list` calls a discarded backup complete

`list_accepts_discarded_backup`. **Found by** a model tester, on real processes, together with [`accepted_loss_leaves_no_backup`](accepted_loss_leaves_no_backup.md).

**How it showed.** After an accepted loss, `backup list` showed a backup of the discarded history as `complete`. A restore refused it, and named the cause.

**Cause.** Only the archive says which history is current, and the command has neither its location nor its key. No manifest records what an epoch has discarded.

**Open.** Requiring the archive would end listings by a reader of backups alone. `prune`, `delete` and `rehearse` read it, so nothing is deleted for such a backup, and nodes with a schedule replace it at once.

**Test.** `TestNodesWriteABackupRightAfterAnAcceptedLoss` (e2e) ends with an expected failure.
