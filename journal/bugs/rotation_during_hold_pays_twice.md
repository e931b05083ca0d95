# A credential that changed during a payment hold paid twice

`backup/rotation_during_hold_pays_twice`, found by a developer, a model, in seed 1300118 with the simulator's exemptions removed ([K30](K30.md)).

**How it showed:** On three real nodes, old copies of all disks lost a partition's first ten payouts. The credential file was rotated during the hold, and the claims were
resubmitted. The hold ended, and the bank paid 200,000 cents instead of 100,000.

**Cause:** The kept history had no key scope for that outbox, and a held outbox was hidden from the executor, which logs it. The new scope thus became the
first, and not a change, so its empty listing and look-ups were trusted. The archive's record of scopes is read only once in a term.
The matcher also checked the scope only when it planned a listing, and not when it fetched it, seconds later. That released the hold of any partition without its lost payments.

**Fix:** A held outbox without a scope logs the current one at once. A restored cluster needs none, since its config lists the lost scopes.
The matcher checks the scope until the listing is complete.

**Cost:** One log item for each such outbox. Correcting a wrong credential during that hold now needs a statement.

**Test:** `TestHeldOutboxWhoseFirstPaymentWasLostRecordsItsScope` and `TestCredentialThatChangesBeforeTheListingKeepsTheHold` fail without the fix.
The script now pays 100,000 cents, and the hold waits for a statement.
