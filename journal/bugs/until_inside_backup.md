# A restore kept history from after --until

`backup/until_inside_backup`. **Found by:** An independent model tester, on fc25118.

**Symptom.** A silent node delayed a backup's snapshots by 10 s. A restore to a time within those kept a later
deployment and 20 commands.

**Cause.** `--until` was compared only with the backup's stamp, which precedes its snapshots, and applied only to
archived entries.

**Fix.** A snapshot or a catalog version from after `--until` is refused, and the limit also applies to the backup's
entries.

**Cost.** None.

**Test.** `TestRestoreRefusesAnUntilInsideTheBackup` (e2e/restore_cut_test.go) fails without the fix. The script passes,
but no longer reaches the case, since a backup now avoids a silent node; the test moves the stamp instead.
