# A restore without roll-forward reported that it discarded nothing

`backup/no_roll_forward_report`. **Found by:** An independent model tester, on fc25118.

**Symptom.** With 100 archived commands after the backup, the report had no discarded ID, and `discarded_is_incomplete`
was false.

**Cause.** The archive was passed to the cut only for a roll-forward.

**Fix.** The archived entries after the backup are read for the report in every mode. If they cannot be read,
`discarded_is_incomplete` is set.

**Cost.** `--no-roll-forward` reads the archive after the backup, without executing it.

**Test.** `TestRestoreWithoutRollForwardConsultsTheArchive` (e2e/restore_lineage_test.go) fails without the fix. The
script lists 100 of 100 IDs.
