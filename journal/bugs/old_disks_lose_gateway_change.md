# Old disks with their old configs lost a change of the gateway

`backup/old_disks_lose_gateway_change`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** Matching read the earlier URL's listing, found nothing, and 10 claims were paid again.

**Cause.** Only a restore read the archive's key scopes.

**Fix.** Every cold start is compared with the archive. If it has lost archived entries and the scope has changed since,
the leader logs that change again, so the hold needs a statement and unfound intents need review.

**Cost.** Matching [waits for the archive](late_archive_hides_gateway_change.md).

**Test.** `TestColdStartLogsALostChangeOfScope` fails without the fix. The script passes.
