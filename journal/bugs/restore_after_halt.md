# The restore after a halt repeated the loss that caused it

`backup/restore_after_halt`. **Found by:** An independent model tester, on fc25118.

**Symptom.** One partition returned with old disks and halted. The restore that the runbook prescribes refused the
newest backup, and lost 40 of 40 archived claims from the older one.

**Cause.** The halted partition archived its new epoch, and readers took the greatest epoch.

**Fix.** A lineage records from which epoch on its channels were never confirmed. Such an epoch has served nothing, so
readers skip it if it lacks archived entries of its own cluster. A third partition may have logged the skipped epoch's
comparison and gone on serving; the roll-forward accepts such a batch if it has no message and agrees. Archiving only
after the comparison was rejected: one lost partition would keep every cold-started one from archiving.

**Cost.** None at run time. An epoch that an older release archived has no such record, so if it has lost archived entries, readers
read its own: it counts if every peer confirmed it and work followed. One that stayed idle is therefore skipped too.

**Test.** `TestRestoreAfterAHaltKeepsTheArchivedHistory` (e2e/restore_lineage_test.go) fails without the fix;
`TestTruncatedHistoryIsCurrentOnlyOnceItIsConfirmed` covers the rule. The script loses 0 of 40.
