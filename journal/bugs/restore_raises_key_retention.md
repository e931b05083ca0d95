# A restore brought back a longer `key_retention`

**Found by** a model tester, by reading. A test on real processes showed the restored config, but no second payment was staged. It has no script.

**How it showed.** An operator lowered `key_retention` after the backup. The restored configs had the old value, so without a `lookup_url` an intent could be sent again after the gateway had forgotten its key.

**Cause.** Only the backup's config supplied the value.

**Fix.** Nodes record it with their key scopes. A restore takes the lowest of the backup's and of those that a node had at the cut or later.

**Cost.** One more map in `ledger/scopes/`. A change under an earlier release, or before `--new-archive`, has no record: edit the restored configs.

**Test.** `TestRestoreKeepsAKeyRetentionThatWasLoweredAfterTheBackup` fails without the fix.

**Still open.** By reading, `LowerKeyRetentions` still has only the archive's records. The README lists it without a test.
