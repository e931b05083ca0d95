# A restore onto a new archive lets a barred version take commands

**Found by** a model, by reading, and shown on real processes.

**How it shows.** A deployment with `Module.Required` follows the last backup, which is then restored with `--new-archive`. The barred version gave 1,057 receipts in 6 s.
With a backup that already had the open `deploy` decision, it gave none.

**Cause.** The new archive has no discarded entry, so matching listed no decision and opened the gate. One missing segment closed the gate, but a missing archive did not.

**Fix.** A hold with the cause `new_archive` has an open `unreadable` decision.

**Cost.** After each such restore, commands wait for an operator's acknowledgement. The tests of `--new-archive` have gained that step.

**Test.** `TestNewArchiveStopsCommandsUntilItsLossIsAcknowledged` in `internal/protocol/partition` fails without the fix.
