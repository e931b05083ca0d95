# One node that could not write stopped all backups

`restore/one_node_stops_all_backups`, `outside/one_node_fails_every_backup`. **Found by:** A model tester.

**Symptom.** No backup completed until that node was stopped.

**Cause.** Each attempt chose the same replicas, and the same writer of the manifest.

**Fix.** The attempts at one backup count the failures of each node, and prefer the others.

**Cost.** Each backup has a failed attempt first, which keeps the fault visible.

**Test.** `TestRepeatedBackupAvoidsANodeThatCannotWrite`.
