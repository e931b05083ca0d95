# A prune during a restore left no backup that could be restored

**Found by:** A model tester.

**Symptom.** `backup restore --until` had loaded the earlier of two backups and was rolling forward when `backup prune` deleted it for the later one. The restore succeeded, and its cluster discarded the later one's history.

**Cause.** A restore writes its record at its end, and did not read its backup after the load. A deletion listed the records only before it read the whole replacement.

**Fix.** As for [two deletions](concurrent_deletions_leave_no_backup.md), each side writes and then reads. The restore reads the manifest after its record, and fails without it, as the manual said.
A deletion lists the records again after it has deleted the manifest, and writes that back if a new one names it.

**Cost.** One read for a restore, and two listings for each deleted backup.

**Tests.** `TestRestoreFailsIfItsBackupIsDeletedAfterTheLoad`, `TestDeletionKeepsABackupThatARestoreUsesMeanwhile`.
