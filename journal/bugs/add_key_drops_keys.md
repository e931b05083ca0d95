# Adding a key could lose another

**Found by** an independent model tester.

**How it showed:** Of concurrent `backup create --new-key` or `archive add-key` runs, each reported success, but the file could lack a key, and with it a backup.
`archive add-key` on a mistyped path created a file with one key, and told the operator to copy it to every node.

**Cause:** `AddKey` read and replaced the file without a lock, and created a missing one for every caller.

**Fix:** `AddKey` holds a `flock` on the directory of the file, or of a link's target. `archive add-key` requires an existing file; `cluster create` creates it.
The lock may not exclude another machine that mounts the same directory.

**Tests:** `TestConcurrentAddKeyCallsKeepEveryKey` in `internal/process/blobstore` and `TestAddKeyRefusesAMissingKeyFile` in `cmd/quorate` fail without the fix.
