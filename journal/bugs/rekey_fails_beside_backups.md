# A rekey failed on backups in the archive's location

`restore/rekey_fails_beside_backups`. **Found by:** A model tester.

**Symptom.** An archive key could never be retired.

**Cause.** The command assumed one key file for each location.

**Fix.** If the key file decrypts only the archive, or only the backups, the command skips the other.

**Cost.** None.

**Test.** `TestRestoreAndRekeyTakeTheLocationsOfANodeConfig` (e2e).
