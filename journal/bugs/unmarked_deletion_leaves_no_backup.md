# A prune that could not write its marker left no backup

`unmarked_deletion_leaves_no_backup`. **Fixed.** **Found by:** A model tester, on SeaweedFS behind a proxy that answered each `PUT` of the prune with 503, and delayed its `DELETE`.

**Symptom.** `backup delete` of the later of two backups ran beside that prune. No backup was left, with and without a kill. With the prune's writes served, one was.

**Cause.** A deletion went on without its [marker](deletion_relies_on_its_undo.md) after every error but a denial, so that a full location stays prunable. That is safe only if the other command cannot write either. The undo is a write too, and failed as well.

**Fix.** It goes on only after an error that can mean a lack of space. A timeout, a broken connection and a 503 now keep the backup.
S3 defines no status for a full store, so 400, 500, 507 and a 403 that is no denial all count. No full S3 store was tried.

**Why the rest is open.** A command that cannot write is invisible to the other until its deletion has happened. The same holds, by reading, beside a restore that discards the replacement. Refusing it would close the gap, but then no backup could be pruned or created once a location is full.

**Cost.** A prune during an outage of writes exits with 1, and must be repeated.

**Tests.** The case `prune timed out` of `TestConcurrentDeletionsKeepABackupWithoutAnUndo` failed without the fix. `TestOnlySomeRefusalsOfAWriteMayMeanAFullLocation` covers the statuses.
`TestPruneAtAFullLocationKeepsABackupBesideADeletionThatCanWrite` is an expected failure.

**Closed** by [deleting only oldest first](../backup-retention.md#deleting-only-oldest-first): no complete backup is deleted without its marker. `TestPruneThatCannotMarkDeletesNoCompleteBackup` and
`TestPruneKeepsTheBackupOfEveryRestoreThatHasSeenNoMarker` replace the tests above.
