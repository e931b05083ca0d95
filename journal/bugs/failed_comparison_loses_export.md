# An export whose comparison failed was reported as `cursor_lost`

**Found by** a model that read the fix of [K13](K13.md), and reproduced in a Go test.

**How it showed.** The answer blamed a failed node or an idle minute, and was not retried. Only the node's log had the cause, such as a missing leader or replicas that differ.

**Cause.** The export was closed, so its next request did not find it.

**Fix.** The export releases its snapshot and keeps the error. Each request gets it as `unavailable`, or as `not_found` if a deployment has removed a table, and begins another comparison unless one runs.
Empty pages during those repetitions were rejected: a client would poll for six hours without an error. A failed export gives way to a new one at the limit of eight.

**Test.** `TestExportReportsAFailedComparisonAndRepeatsIt` in `internal/protocol/partition` fails without the fix. `TestExportWaitsForAComparison` required `cursor_lost`, and now requires `unavailable`.
