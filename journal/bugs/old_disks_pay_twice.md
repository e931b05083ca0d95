# Old copies of all disks paid twice without list_url

`contracts/old_disks_pay_twice`. **Found by:** An independent model tester, on fc25118.

**Symptom.** After a rollback of all disks, a nightly transfer paid one claim again: 20,000 of 10,000 cents.

**Cause.** To the replicas that is a power loss, which held payments only if the gateway could list them.

**Fix.** Every cold start holds payments. Without `list_url`, the hold waits for a statement.

The first fix held payments only if the archive had entries that the disks lacked. That missed the last 2 s, an archive outage,
and an archive that is rolled back with the disks. Paying only for archived entries was rejected too: it misses the last case,
adds 2 s to every payment, and stops payouts in each archive outage. Only the gateway certainly remembers a payment.

**Cost.** Without `list_url`, an operator must supply a statement after every cold start, also a power loss that lost nothing.

**Test.** `TestColdStartThatLostOnlyUnarchivedEntriesHoldsPayments` and, on real processes,
`TestOldDisksAndArchiveDoNotRepeatALostTransferWithoutListURL` fail without the fix.
