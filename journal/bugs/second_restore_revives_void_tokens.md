# A second restore revived the tokens that the first had voided

**Found by:** A model tester.

**Symptom.** After a restore without `--keep-tokens`, an admin token got 401, and `token revoke` answered `not_found`. A second restore from the same backup with `--keep-tokens` made it valid again.

**Cause.** The first restore deletes the credentials, so no access record names them. The same holds for a token that was created between the first restore's backup and the second's.

**Fix.** The marker of a restore has the time of the backup whose tokens it has kept. `--keep-tokens` is refused if a later cluster than the backup's has served with none, or with those of an earlier backup.

**Cost.** One read for each later restore. The marker of an earlier release lacks the time, so the flag is refused for the backups before it.

**Test.** `TestSecondRestoreRevivesNoTokenThatTheFirstHasOmitted`.
