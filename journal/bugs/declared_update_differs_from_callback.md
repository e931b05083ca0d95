# A declared update differed from its callback unnoticed

`declared_update_differs_from_callback`. **Found by** a model tester, on real processes.

**How it showed.** A callback booked 900 cents and its `UpdateWhenApplied` 875. The module deployed, and the cluster stored 875.

**Cause.** Only a test of the author's compared them.

**Fix.** The build runs the callback in the sandbox on 8,192 generated payloads and rows that meet the update's conditions, and fails with the first difference. The values include the literals of the module's source, so
a branch on one amount or status is reached. Running both on the cluster would remove the update's whole gain, and a sample would report a difference only after others were booked.

A second model tester then found that it generated no row for a `Scan` or of a reference table: a callback that deducted such a fee passed, and the cluster booked 900 for 875. It now generates both.

**Cost.** A callback that agrees only on the rows that its module really stores is refused too. The check is no proof: it can miss a branch that needs a computed value or several exact ones, and does not reach a version that is already deployed.

**Test.** `TestBuildComparesACallbackWithItsDeclaredUpdate` in `internal/command/modulebuild`. `TestBuildFindsADifferenceThatNeedsAComputedValue` shows what is still open.
No check before a run can close that for arbitrary code; only running the callback for every result could.
