# `backup list` calls a discarded backup complete

`list_accepts_discarded_backup`. **Found by** a model tester, on real processes, together with [`accepted_loss_leaves_no_backup`](accepted_loss_leaves_no_backup.md).

**How it showed.** After an accepted loss, `backup list` showed a backup of the discarded history as `complete`. A restore refused it, and named the cause.

**Cause.** Only the archive says which history is current, and the command has neither its location nor its key. No manifest records what an epoch has discarded.

**Fix.** `verify` requires the archive, unless `--no-archive` says otherwise. `list` reads it if it can, and shows each history as `current`, `discarded` or `unchecked`, so a reader of backups alone can still list them.

**Test.** `TestNodesWriteABackupRightAfterAnAcceptedLoss` (e2e).
