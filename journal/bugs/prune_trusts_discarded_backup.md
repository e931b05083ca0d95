# `prune` keeps a backup that an accepted loss has discarded, and deletes the one that restores

**Found by:** A model tester.

**Symptom.** All disks returned to a copy from between two backups, and `cluster recover --accept-data-loss` discarded the second one's last entries. `backup prune` then deleted the first. The second passed `backup verify`, and no restore accepted it.

**Cause.** Only the archive says which history is current, and `prune` did not read it. A restore leaves a [record](../backup-retention.md#deleting-a-backup) beside the backups, but a cold start does not know where `backup create --url` has written.

**Options.** Until the next backup, the location has the same bytes as without the loss, so no rule on them can tell the two apart. After that backup, only the restores to times before it are at risk.

| Option | Result |
|---|---|
| Require the archive's flags | Chosen: the only complete fix. It breaks every scheduled `prune`, and gives it the archive's key. |
| Rehearse a whole restore of the replacement | Needs disk for the whole state on the pruning machine. Rejected; `backup rehearse` does that. |
| Never let the newest backup replace others | Fails once two are discarded. |
| Require the epochs of the newest backup | Stops pruning for the whole `--keep` after each ordinary cold start, and does nothing until the next backup. |

**Fix.** A backup replaces another only if the current lineage of each partition contains its last position, whose term names its epoch. An epoch that has archived nothing does not count, which covers a backup of old disks before the halt.

**Elsewhere.** `backup delete` had the same mistake, and also deleted a sole backup. It now requires such a replacement, and reads the archive between the two if that is the earlier one. The nodes' schedule deletes nothing. `archive pack` reads each segment from the pack in every location first, and packs discarded epochs like any other.

**Cost.** Both commands need read access to the archive and its key. `delete` reads one whole chain. Disks that return to a time before every kept backup leave none [until the next one](accepted_loss_leaves_no_backup.md), if their loss is accepted instead of restored.

**Tests.** `TestPruneAfterAnAcceptedLossKeepsARestorableBackup`, `TestDeleteRequiresThatAnEarlierBackupRollsForward` (e2e).
