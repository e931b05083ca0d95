# A rekey skipped a scope record under a retired key

`rekey_skips_retired_scope_record`. **Found by** a model, as a lead without a script.

**How it showed:** A late write left a record in `ledger/scopes/` under a deleted key, and `archive rekey` exited with 0. A restore counts such a record as an unknown scope.

**Cause:** The rekey skips records that nothing can decrypt, and counted those under a retired key among them.

**Fix:** It fails on such a record as on any other object, and names `--use-retired-keys`, which rewrites it.

**Test:** `TestRekeyReportsAScopeRecordUnderARetiredKey` in `e2e`.
