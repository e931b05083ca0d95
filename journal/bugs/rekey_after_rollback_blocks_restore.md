# An older release's key rotation made the restore fail

`backup/rekey_after_rollback_blocks_restore`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** That release's `rekey` skips the records of key scopes. Once the old key was deleted, a restore exited with
1.

**Cause.** An undecryptable record was fatal.

**Fix.** It counts as an unknown scope, so the hold needs a statement. `rekey` skips it.

**Cost.** After such a rotation, a restore of that period needs a statement and reviews.

**Test.** `TestUndecryptableScopeRecordBlocksNeitherRestoreNorRekey` fails without the fix. The script passes.
