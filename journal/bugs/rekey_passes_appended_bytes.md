# A rekey passed an object with appended bytes

`rekey_passes_appended_bytes`. **Found by** a model, as a lead without a script.

**How it showed:** Under the newest key such an object passed the rekey, though a replay and a restore refuse it. Under an older key it failed the rekey, as it should.

**Cause:** The check of an object's length found only a truncation.

**Fix:** It requires the exact length, which the error names.

**Cost:** Bytes after a partition's last segment now stop its archiving until they are removed, as a truncation does.

**Test:** `TestRekeyRefusesAppendedBytesUnderAnyKey` in `internal/process/blobstore` fails without the fix.
