# No backup restored for a whole interval after an accepted loss

**Found by:** The model that fixed [prune](prune_trusts_discarded_backup.md); a model tester repeated it on real processes.

**Symptom.** The disks returned to a time before every kept backup, and the loss was accepted. No restore accepted a backup, `backup list` called each complete, and only the output of `cluster recover` warned. The next scheduled backup restored, but came up to one `interval` later.

**Cause.** The schedule looked only at the time of the last backup that the old disks remembered.

**Fix.** A scheduled backup is due once a partition's leader has a later epoch than the last backup's snapshot. An epoch does not say whether it has discarded anything, so every cold start counts.

**Cost.** One early backup for each cold start. Without a schedule, the operator must still create one.

**Test.** `TestNodesWriteABackupRightAfterAnAcceptedLoss` (e2e).
