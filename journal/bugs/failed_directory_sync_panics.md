# A failed sync of the state's directory was a panic

**Found by:** An independent model tester, as a lead.

**How it showed:** With `EIO` injected into each `fsync` of `store/state`, a node ended at its start with a stack trace. No data moved.

**Cause:** Pebble panics if the directory's sync fails after it has moved a marker file, also on its own goroutines.

**Fix:** The engine's file system reports that error as a fault and does not return it to Pebble. The node now exits with an error that names the directory.

**Test:** `TestFailedDirectorySyncIsFaultButNoPanic` fails without the fix.
