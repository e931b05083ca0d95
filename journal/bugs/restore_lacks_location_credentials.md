# A restore could not use locations with their own credentials

`outside/restore_lacks_location_credentials`. **Found by:** A model tester.

**Symptom.** Every restore and rehearsal of such an archive failed.

**Cause.** Those commands took only URLs.

**Fix.** They take `--config`, and the restored configs keep the credentials. They take no `--cluster`, whose
environment variable may name a file that the disaster has destroyed.

**Cost.** None.

**Test.** `TestRestoreAndRekeyTakeTheLocationsOfANodeConfig` (e2e).
