# Two deletions at once left no backup

**Found by:** A model tester.

**Symptom.** With two backups, `backup delete` of the later ran beside `backup prune`, or beside `backup delete` of the earlier. Both exited with 0, and no backup was left. It showed within two trials on real processes.

**Cause.** Each command took the other's backup for its replacement, read that whole, and then deleted without looking again.

**Fix.** A command deletes the manifest, and then reads the replacement's. If that is gone, it writes its own back and fails. Of two such commands at least one sees the other's deletion.
A lock was rejected, since a killed command would leave it, and not every store has a conditional write. No protocol can do without a write, so the command also reads the replacement just before the deletion, for credentials that may only delete.

**Cost.** Three reads of a manifest for each deleted backup. Both commands can fail, and must then be repeated.

**Test.** `TestConcurrentDeletionsKeepABackup`.

That write [can fail](deletion_relies_on_its_undo.md), so a marker now comes first.
