# A restart during an archive outage held payments for an earlier power loss

`backup/archive_outage_holds_payouts`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** Without `list_url`, payouts stopped after a rolling restart, although the archive had long cleared that
cold start.

**Cause.** The archive's answer was kept only in memory.

**Fix.** At first each replica kept it in its data directory. Now [every cold start is matched](old_disks_pay_twice.md), and the
log records the release.

**Test.** `TestRestartInAnArchiveOutageKeepsPayingAfterAnEarlierColdStart` fails without the fix. The script passes.
