# A restored cluster's only usable backup was deleted

**Found by:** A model tester.

**Symptom.** After `restore --until`, `backup delete` removed the restored backup beside a discarded one that was listed as complete. `prune` did so if the restore could only read the location. No backup restored.

**Cause.** `delete` ignored the restore's record, and a restore without a record only warned.

**Fix.** `delete` refuses a recorded backup until one follows the restore. A restore that cannot write its record fails if a later backup has history beyond its cut.

**Cost.** Such a restore needs a writable location, and learns that only after its roll-forward.

**Test.** `TestDeleteRefusesARestoredBackupUntilALaterOneIsComplete` and `TestRestoreThatDiscardsABackupNeedsItsRecord` (e2e).
