# Expiry deleted a new row under the key of an expired dependent

`deferred_dependent_deletes_new_row`. **Found by** a model tester, on real processes.

**How it showed.** A claim expired while the entity of its absent appeal was locked. The ID was reused, and the next pass deleted 32 of 32 new appeals.

**Cause.** The deferred deletion named only a key. So did a message in flight, which a command can overtake.

**Fix.** From protocol 5, a dependent is deleted only under a mark that precedes the deletion of its owner, and that a write removes. The unchecked records of protocol 4 are dropped, and their rows stay. [Checked expiry](../checked-expiry.md) has the design and its cost.

**Test.** `TestDeferredDeletionSparesANewRowUnderItsKey`, `TestCommandThatOvertakesAVerdictKeepsItsRow` and `TestUpgradeKeepsTheUncheckedDependentsOfProtocol4` in `internal/core`.
