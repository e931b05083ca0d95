# Prune kept only a backup that a restore had discarded

`restore/prune_deletes_last_restorable_backup`. **Found by:** A model tester.

**Symptom.** After `restore --until` and a `prune`, no backup could be restored.

**Cause.** Retention did not know to which history a backup belongs.

**Fix.** A restore records its backup beside the others, and `prune` keeps it until one from after the restore replaces
it. Only the newest cluster's backup replaces others. See [the design](../backup-retention.md).

**Cost.** A restore needs the right to write that record, and [warns or fails](restored_backup_is_deleted.md) without it.

**Test.** `TestPruneKeepsARestoredBackupUntilALaterOneReplacesIt`.
