# Ending a reconciliation paid twice what followed from a resubmitted command

`backup/end_reconciliation_before_follow_up`. Found by: an independent model tester.

**How it showed.** With keys that the bank had forgotten, 67 of 400 invoices were paid twice through a callback's send, and 400 of 400 through a timer.

**Cause.** [An ended reconciliation](end_reconciliation_with_backlog.md) covered a send only if it was due before the end.

**Fix.** From protocol 3 each send, timer and intent carries the periods in which its causes were due or ran. An outbox reconciles an intent if one of them overlaps an ended reconciliation.
A mark that the sender sets was rejected: it knows neither the gateway nor the partition that will pay.

**Cost.** About 15 bytes in each send, and up to 100 in a long chain. Without `lookup_url`, a payment by a timer that was set under reconciliation needs review once the reconciliation's start is older than the key retention allows.

**Test.** `TestEndedReconciliationCoversWhatAResubmittedCommandCauses` and `TestRecurringTimerLeavesAnEndedReconciliation` fail without the fix. Both variants of the script now have 0 paid twice.

**Long chains.** Only five periods of six hours or more are kept, or a recurring timer would need a look-up for good. A chain that ran in lost history
for more than five steps and 24 hours was therefore not covered to its end. But matching knows each key that lost history has paid. It now marks those keys on every held partition
(`internal/protocol/matching/marks.go`), and an intent with a marked key is under reconciliation whenever it is emitted.

That costs one row for each lost payment on each held partition, and one read for each later intent there. Under protocol 2, a hold with lost payments waits for `finalize-upgrade`.
`TestLostKeyIsLookedUpAfterTheReconciliationHasEnded` and, on real processes, `TestLostKeyThatIsEmittedAfterTheReconciliationIsNotPaidAgain` fail without it.
They emit the key by a new command, which no period covers.
