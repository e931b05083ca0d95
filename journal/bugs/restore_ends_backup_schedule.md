# A restore from another location, or with `--new-archive`, ends the schedule (open)

**Found by:** The author of [the fix for one location](restored_cluster_writes_no_backups.md).

**Symptom.** The restored configs have no `backup` section, and the command says so. The restored backup and the archive still hold the history.

**Cause.** The restore has no key for the nodes' location, and a cluster with a new archive may be a copy beside the original. A fix needs a way to name the new nodes' location.

**Test.** `TestRestoreFromAnotherLocationContinuesTheSchedule` (e2e) is an expected failure.
