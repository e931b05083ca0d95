# A rekey writes a deleted backup's objects again

`rekey_restores_deleted_backup`. **Open.** **Found by:** A model tester.

**Symptom.** `archive rekey` and `backup prune` were started together on one location. In 3 of 12 trials a pruned backup's manifest was there again, without all its parts. `backup list` and each rekey exited with 1 until the next prune. The kept backup restored in every trial.

**Cause.** A rekey reads an object and writes it back. A deletion between the two is undone.

**Why it is open.** Only a write on condition that the object is unchanged closes that gap, and a directory has none. The rekey cannot delete such a backup either, since it looks like one whose parts are missing for a while. No fix was tried.

**Test.** `TestRekeyRestoresNoDeletedObject` is an expected failure.
