# Expiry deleted a dependent whose payment was unfinished

`dependent_deleted_under_payment`. **Found by** a model tester, by reading, and shown on real processes.

**How it showed.** Appeals were closed and paid after the floor had passed their claims, and before the next pass. That pass deleted them, and 4 of 4 callbacks found no row.

**Cause.** An intent awaits the rows from the floor on, or from the oldest row that its run has accessed. A dependent has no time of its own, so the run did not lower that bound, and the dependent's mark had the older time of its owner.

**Fix.** A mark takes the time of the floor when its owner is deleted. An intent's bound is at most the floor of its own partition, so every earlier intent of the entity keeps the row.
On an entity that always has an unfinished payment, each dependent thus gets a stored mark, and stays for one more pass. A later run that only reads such a row, whose owner is gone, does not keep it.

**Test.** `TestDependentStaysWhileAPaymentFromBeforeItsOwnersDeletionIsUnfinished` in `internal/core`.
