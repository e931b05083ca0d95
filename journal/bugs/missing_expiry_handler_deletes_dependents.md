# A version without the check of a dependent deleted it

`missing_expiry_handler_deletes_dependents`. **Found by** a model tester, on real processes.

**How it showed.** As `deployment_deletes_checked_dependents`, partitions that a deployment had not reached deleted appeals that both versions keep. As `rollback_deletes_kept_dependents`, a rollback or a version without the handler deleted all kept ones.

**Cause.** A missing handler counted as a decision to delete.

**Fix.** A dependent waits unless the active version has its table and that table's handler. A version that has the table without the handler is refused. [Checked expiry](../checked-expiry.md) has the design and its cost.

**Test.** `TestDependentWaitsForAVersionThatCanJudgeIt` and `TestDependentExpiresOnlyOnceItsTableBarsEarlierVersions` in `internal/core`.
