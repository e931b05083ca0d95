# `prune` keeps a backup that an accepted loss has discarded, and deletes the one that restores

**Found by:** A model tester.

**Symptom.** All disks returned to a copy from between two backups, and `cluster recover --accept-data-loss` discarded the second one's last entries. `backup prune` then deleted the first. The second passed `backup verify`, and no restore accepted it.

**Cause.** Only the archive says which history is current, and `prune` does not read it. A restore leaves a [record](../backup-retention.md#deleting-a-backup) beside the backups, but a cold start does not know where `backup create --url` has written.

**Open.** Until the next backup, the location has the same bytes as without the loss, so no rule on them can tell the two apart. After that backup, only the restores to times before it are at risk.

| Option | Result |
|---|---|
| Require the archive's flags | The only complete fix. It breaks every scheduled `prune`, and gives it the archive's key. |
| Never let the newest backup replace others | Fails once two are discarded. |
| Require the epochs of the newest backup | Stops pruning for the whole `--keep` after each ordinary cold start, and does nothing until the next backup. |

`cluster recover` and the manual now ask for a backup. Nodes with a schedule write one within their interval.

**Test.** `TestPruneAfterAnAcceptedLossKeepsARestorableBackup`, an expected failure.
