# A new scope went unnoticed after the restore of a first-release backup

`operations/first_release_backup_new_scope`. **Found by:** An independent model tester, on fc25118.

**Symptom.** The restored nodes got another gateway URL, and a resubmitted lost claim was paid under both.

**Cause.** An outbox of protocol 1 has no scope, so the first logged one did not count as a change.

**Fix.** A restore of protocol 1 adds that protocol's scope to `lost_scopes` (see lost_gateway_change.md). After any
other loss under protocol 1, the leader logs that scope before a different one, and matching does not trust the listing.

**Cost.** One more log item for each such outbox.

**Test.** `TestScopeChangeAfterALossUnderProtocolOneNeedsReview` fails without the fix. The script passes.
