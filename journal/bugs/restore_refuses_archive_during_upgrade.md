# A restore refused the intact archive during an upgrade

`restore_refuses_archive_during_upgrade`. **Found by** an independent model tester. It was a regression of the fix of [K5](K5.md), and never released.

**How it showed:** Beside a partly upgraded cluster, the restore reported a gap in "epoch 0".

**Cause:** An upgraded node relayed the status of a leader of the second release, which has an archived index but no epoch.

**Fix:** Without an epoch, a segment of any epoch may reach that index.

**Test:** `TestEndWithoutAnEpochMayBeInAnyEpoch` in `internal/process/ledger` fails without the fix.
