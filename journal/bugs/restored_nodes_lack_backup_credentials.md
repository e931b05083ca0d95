# Restored nodes lacked the credentials of their backups

**Found by:** A model tester.

**Symptom.** `restore --config` said that the nodes continue the backups, and each of those failed with status 403.

**Cause.** The restored `backup` section had only the URL.

**Fix.** It takes the config's credentials if the URL is the same.

**Cost.** None.

**Test.** `TestRestoreAndRekeyTakeTheLocationsOfANodeConfig` (e2e).
