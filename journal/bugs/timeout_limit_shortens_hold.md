# Lowering `request_timeout` after a restore shortened the hold

`backup/timeout_limit_shortens_hold`. **Found by** a model tester, as a regression of 1f3e32a.

**How it showed.** The nodes restored from an fc25118 backup refused its `15m`, so the operator lowered it. The hold ended, the bank applied a lost call before its `Not-After`, and the claim was paid twice.

**Cause.** The [limit of 10 minutes](mistyped_request_timeout.md) forced the edit. Only the archive's records extended a hold, and fc25118 wrote none.

**Fix.** The limit is gone. A restore also writes the backup's timeout into `lost_scopes`, and that restore's hold covers it whatever `request_timeout` says.

**Cost and limit.** An edit no longer shortens that hold. Under an earlier release, a longer timeout that the restored backup lacks still has no record, nor does one that is lowered before a cold start without a restore. The README lists that.

**Test.** `TestHoldOfARestoreOutlastsTheRequestTimeoutOfItsBackup` in `internal/protocol/partition` fails without the fix. `TestRequestTimeoutOfHoursIsAccepted` covers the limit's removal.
On real processes, with the restored timeout lowered to `5s` before the first start, the script paid 20,000 of 10,000 cents with only the limit removed, and pays 10,000 with the fix.
