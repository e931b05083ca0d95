# A pending key that a statement lists as paid is sent (open)

`backup/statement_payment_is_sent_again`. **Found by** a model tester, on real processes.

**How it shows.** A payout is paid by cheque and resolved as `applied`. A restore with `--new-archive` loses both, and a client resubmits the claim during the hold.
The operator adds the key to a statement and acknowledges `unrecorded-period`. The key is sent: 10,000 cents beside the cheque.

**Cause.** A listed key whose intent has the same body gets no record and no mark, since a look-up is expected to find it. The gateway never saw this one.
By reading, the same holds for a payment under another URL or credential, and for a booked key that a module with `SendsHeld` emits again.

**Why it is open.** No fix has been built yet. A likely one marks every pending or lost key of a supplied statement, so that it needs review unless a look-up finds it.
The leader's own pass over the fetched listing must not release the hold before those marks commit.

**Test.** `TestPendingKeyThatAStatementListsAsPaidIsNotSent` in `internal/partition` is the expected failure.
