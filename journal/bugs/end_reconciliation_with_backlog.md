# Ending a reconciliation paid its backlog twice

`backup/end_reconciliation_with_backlog`. Found by: an independent model tester.

**How it showed.** After a restore, every lost claim was resubmitted and `effects end-reconciliation` was run as the runbook says. The bank had forgotten the keys, and paid 19,736 of 20,000 claims twice.

**Cause.** The operation cleared the outbox's one start time, so the intents that were still queued were sent without a look-up.

**Fix.** From protocol 3 the outbox keeps each ended reconciliation with its start, its end and its last sequence. Intents up to that sequence stay under it, also across
further cold starts. An intent that is emitted later is marked if its cause precedes the end: the due time of its send or timer, the time of its transaction, or the intent
whose callback emitted it. A send's own sends have a later due time, so the command first waits for four generations of overdue sends. Protocol 2 cannot store any of this,
so its leader refuses the operation while intents are pending.

**Cost.** The command takes 1 s longer, and up to a minute with a backlog of sends. Without `lookup_url`, intents that were queued at the end go to review if the period is older than the key retention.

**Test.** `TestEndedReconciliationCoversEarlierIntentsAndOverdueSends`, `TestLaterColdStartsKeepTheEarliestReconciliationStart`, `TestBacklogOfAnEndedReconciliationIsLookedUp` and
`TestProtocolTwoEndsNoReconciliationWithPendingIntents` fail without the fix. The script now has 0 of 20,000 paid twice.
