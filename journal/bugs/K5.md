# A restore accepts an old copy of the archive that is newer than the backup (partly open)

`K5`. **Found by:** The journal, by reasoning.

**Symptom.** On real processes, a restore from such a copy exited with 0, without a command that the real archive held.
Its `lost_after` was correct.

**Cause.** A copy taken at time T is, byte for byte, the archive of a cluster that was destroyed at T.

## An original that answers (fixed)

`backup restore` asks the old nodes how far each partition has archived, and refuses an archive without those segments. It asks before it reads, so the real archive
always passes. A restore has no token of the old cluster, so it derives one from the archive keys and the node's URL. A dry run asks nobody: a test of an off-site copy
must pass beside a running cluster. If the copy was current, or the archive is new, the restored nodes [wait until the original has stopped](K1.md).

**Cost.** Silent old addresses delay a restore by 3 s. Older releases do not answer the question, and only cause a warning.

**Test.** `TestRestoreComparesTheArchiveWithARunningOriginal` (e2e/restore_predecessor_test.go) fails without the fix.

## No old node answers (open)

The restore's only inputs are then the backup and the archive. They are equal if the cluster was destroyed at T, and if it ran on
and the archive's volume was reverted to a snapshot from T. The first case is what a restore is for, so it cannot refuse both.
A copy that ends before the backup is refused. Further inputs cannot close the gap: the clock is the same in both cases, an original that was destroyed later answers no more than one destroyed at T,
and neither case need have a later backup or payment.

A copy of single files could be recognized, because its `ledger/identity` was stored after the backup. That does not show whether it is complete, and the manual
tells operators to keep copies for a restore. Refusing them would only add a flag to each such restore.

**Cost.** The operator must compare `lost_after` with the time of the loss. The payments after it are matched as any
lost ones are. An unreachable original that still runs on the real archive never sees the restore, and keeps its lease (K1).

**Test.** `TestRestoreFromAnOldCopyOfTheArchive` (e2e/restore_cut_test.go) is an expected failure, and asserts
`lost_after`.

## An original that starts again (open)

An independent model tester (`stopped_original_restarts_beside_successor`) stopped the original, restored on a current copy of the archive, and then restarted the old nodes. They acknowledged a claim and paid it.
Their disks and archive are those of an ordinary restart, so only a notice could stop them. A test of a restore on that copy, made while they were down, would send the same notice,
and stop the real cluster. `TestOriginalRestartsAfterARestoreOnACopyOfTheArchive` is an expected failure.
