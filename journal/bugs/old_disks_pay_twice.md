# Old copies of all disks paid twice without list_url

`contracts/old_disks_pay_twice`. **Found by:** An independent model tester, on fc25118.

**Symptom.** After a rollback of all disks, a nightly transfer paid one claim again: 20,000 of 10,000 cents.

**Cause.** To the replicas that is a power loss, which holds payments only if the gateway can list them.

**Fix.** After a cold start, a partition asks the archive whether it holds entries that the new history lacks
(`internal/partition/archived_loss.go`). If so, and until the archive has answered, a gateway without `list_url` is held
for a statement.

**Still open:** disks that lack only entries that were never archived, which is the last 2 s or an archive outage.
Nothing but the gateway then remembers the payment. Closing that needs either a statement after every power loss, or no
payment before its entry is archived, which would stop payouts in each archive outage. Neither was built.

**Cost.** Without `list_url`, payments after a cold start wait for the archive.

**Test.** `TestColdStartThatLostArchivedEntriesHoldsPayments` and
`TestColdStartWithoutALossHoldsPaymentsUntilTheArchiveAnswers` fail without the fix.
`TestColdStartThatLostOnlyUnarchivedEntriesHoldsPayments` is the expected failure of the open part. The script pays
10,000 cents.
