# A restore accepts an old copy of the archive that is newer than the backup (open)

`K5`. **Found by:** The journal, by reasoning.

**Symptom.** On real processes, a restore from such a copy exited with 0, without a command that the real archive held.
Its `lost_after` was correct.

**Cause.** A copy taken at time T is, byte for byte, the archive of a cluster that was destroyed at T.

**Fix.** None is possible: the restore's only inputs are the backup and the archive, and it must accept the second case.
A copy that ends before the backup is refused.

**Cost.** The operator must compare `lost_after` with the time of the loss. The payments after it are matched as any
lost ones are.

**Test.** `TestRestoreFromAnOldCopyOfTheArchive` (e2e/restore_cut_test.go) is an expected failure, and asserts
`lost_after`.
