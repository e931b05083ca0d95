# `backup delete` removed the only copy of unarchived commands

**Found by:** A model tester, by reading [`prune_trusts_discarded_backup`](prune_trusts_discarded_backup.md), and then on a real node.

**Symptom.** A backup had commands that the archive lacked, as in its outage. `backup delete` took an earlier backup for its replacement, although that could not be rolled forward so far.

**Cause.** The read of the archive between the two also passed if the archive ended first.

**Fix.** It must reach the leaves of the later backup, unless that is discarded history.

**Cost.** The deletion of a new backup is refused until its last segment is written, for up to 12 s.

**Test.** `TestDeleteKeepsABackupThatIsAheadOfTheArchive` in `e2e`.

**A gap in this fix.** A model tester showed on three real nodes that an epoch without a segment counted as discarded. After a cold start beside an archive that took no writes, the only copy of a receipt's command was deleted.
A backup of a later epoch than the archive's is now kept too, unless a restored cluster has replaced it (`TestDeleteKeepsABackupWhoseEpochHasArchivedNothing`).
