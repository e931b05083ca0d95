# A prune deleted the backups of another cluster

**Found by:** A model tester.

**Symptom.** Two unrelated clusters wrote backups to one directory, which nothing refuses. `backup prune` for the second exited with 0 and deleted the only backup of the first, also one that its key file could not read.

**Cause.** It deleted every backup that preceded its base. Only `backup delete` required a replacement of the same original cluster.

**Fix.** It keeps a backup of another original, and one under a key that is neither in its file nor retired by a rekey. A damaged manifest is deleted as before.

**Cost.** An operator who drops a key without a rekey must delete its backups by name.

**Test.** `TestPruneKeepsTheBackupsOfAnotherCluster`.
