# A restore from another location, or with `--new-archive`, ended the schedule

**Found by:** The author of [the fix for one location](restored_cluster_writes_no_backups.md).

**Symptom.** The restored configs had no `backup` section, and the command said so.

**Cause.** Only the nodes' own backups recorded the schedule. A cluster with a new archive may be a copy beside the original, and so must not write among its backups.

**Fix.** Every manifest records the nodes' schedule, and the restored nodes write where the restore has read, for which it has the key. With `--new-archive` they write to that archive's first location, which
is theirs alone and which they all reach. No location is safe if that is also the one of the original's backups, and an earlier release's manifest has no schedule; the command then still says that the nodes write none.

**Cost.** One field of the manifest, which earlier releases ignore. After `--new-archive`, backups and archive share a location until the operator moves them.

**Test.** `TestRestoreFromAnotherLocationOrOntoANewArchiveContinuesTheSchedule` (e2e).
