# A backup of discarded history was restored with a false report

`backup/discarded_backup_report`. **Found by:** An independent model tester, on fc25118.

**Symptom.** After a restore with `--until`, a second restore of the newest backup with `--no-roll-forward` called 50
lost receipts valid, and revived 200 voided commands.

**Cause.** Without a roll-forward the archive's lineage was not read, and the roll-forward's error recommended that
flag.

**Fix.** Every restore compares the backup with the archive's current history, and refuses one of discarded history with
the advice to name an earlier one. Choosing that one silently was rejected: the operator should see that the newest is
void. The report also lists the kept epochs, since a log index alone cannot describe a history with several forks.

**Cost.** To return to discarded history on purpose, an operator needs `--new-archive` with a new location.

**Test.** `TestRestoreWithoutRollForwardConsultsTheArchive` (e2e/restore_lineage_test.go) fails without the fix. The
script gets the refusal.
