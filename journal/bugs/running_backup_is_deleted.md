# `delete` and `prune` deleted the parts of a running backup

**Found by:** A model tester.

**Symptom.** `backup list` showed the nodes' running backup as incomplete, and `backup delete` removed its parts. Nodes that could not list logged it and its child as complete, and neither restored. `prune` did the same to one that had run for a day, once a manual backup was complete.

**Cause.** Names and manifests do not say whether a backup still runs.

**Fix.** Both commands read the write time of each group's last part, and keep a backup that has stored one within an hour. A marker object was rejected, since `prune` need not have the right to write.

**Cost.** One request for each group of an incomplete backup. A killed backup can be deleted only an hour later, or with `--cluster-is-gone`.

**Test.** `TestIncompleteBackupIsDeletedOnlyOnceItGetsNoParts`.
