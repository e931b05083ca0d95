# A rekey writes a deleted backup's objects again

`rekey_restores_deleted_backup`. **Fixed.** **Found by:** A model tester.

**Symptom.** `archive rekey` and `backup prune` were started together on one location. In 3 of 12 trials a pruned backup's manifest was there again, without all its parts. `backup list` and each rekey exited with 1 until the next prune. The kept backup restored in every trial.

**Cause.** A rekey reads an object and writes it back. A deletion between the two is undone.

**Why it stayed open at first.** Only a write on condition that the object is unchanged closes that gap, and a directory has none. The rekey cannot delete such a backup either, since it looks like one whose parts are missing for a while. No fix was tried. These were considered:

| Option | Why not |
|---|---|
| `If-Match` on S3, and `RENAME_EXCHANGE` in a directory | NFS has no such rename, and a shared directory is usually that. |
| The rekey marks each backup, as a [deletion](deletion_relies_on_its_undo.md) does | It needs the right to delete, and a killed rekey would stop every prune, which is worse. |
| A deletion's marker stays, and readers ignore a marked backup without parts | It changes the listing, the rekey and the restore's choice, and markers need a retention of their own. |

**Fix.** The third option. A marked backup that lacks an object is listed as incomplete, a restore without `--name` passes over it, and the next prune deletes it. Prune removes a marker after a week.

**Test.** `TestManifestThatARekeyWritesAgainIsNoBackup`.
