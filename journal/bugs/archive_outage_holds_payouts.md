# A restart during an archive outage held payments for an earlier power loss

`backup/archive_outage_holds_payouts`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** Without `list_url`, payouts stopped after a rolling restart, although the archive had long cleared that
cold start.

**Cause.** The archive's answer was kept only in memory.

**Fix.** Each replica keeps it in its data directory (`internal/daemon/loss_cache.go`). A logged release was rejected:
it would also shorten the period of a later statement.

**Cost.** A replica that is rebuilt or moved during such an outage still holds while it leads, until the archive answers
or reconciliation has ended.

**Test.** `TestRestartInAnArchiveOutageKeepsPayingAfterAnEarlierColdStart` fails without the fix. The script passes.
