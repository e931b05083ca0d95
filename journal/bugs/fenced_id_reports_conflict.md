# An ID that ended as `too_old` gives another request `id_conflict`

`fenced_id_reports_conflict`. **Found by** a model tester, on real processes, in two recorded runs with cold starts.

**How it showed.** Two requests shared an ID and a home. After a cold start, one got `too_old`, and the other `id_conflict`, which says that the first has committed. Neither had.
Nothing ran twice, and the receipt look-up answered `too_old`. The recorder had exempted runs with a cold start from this check.

**Cause.** When another partition's fence ends an attempt, the home stores a dedup record without a receipt. `Table.FindEarlierResult` compares the request's hash before it tests for the receipt.

**Fix.** From protocol 5 (`version.FencedIDs`), a record without a receipt answers every request with `too_old`. It costs nothing.

**Test.** `TestIDThatEndedAsTooOldIsTooOldForAnotherRequest` in `internal/core`.
