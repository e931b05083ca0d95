# A restore from a manual backup ended the schedule

**Found by:** A model that read the project's own pages.

**Symptom.** The restored cluster wrote no backups, although its predecessor had written them to the same location.

**Cause.** Only the restored backup's own manifest was asked for a schedule.

**Fix.** The newest backup of that cluster's nodes in the location gives it. A restore from another location has no key
for the nodes' backups, and one with `--new-archive` may be a copy beside the original. Both still say that they write
none.

**Cost.** Such a restore reads more manifests.

**Test.** `TestRestoreAndRekeyTakeTheLocationsOfANodeConfig` (e2e).
