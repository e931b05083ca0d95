# A query was throttled by its own repeated runs

`index_query_throttles_itself`. **Found by** a model tester, by reading, and then on real processes. It came with the [cut](../index-snapshots.md), and was not released.

**How it showed.** With two active modules and no load, a query that scanned an index, computed beyond a short run's fuel and then read 30 rows of another partition was `overloaded` on every try. `3cee434d` answered it.

**Cause.** Each run at a cut was admitted as a new request, so the debt of the earlier ones aborted it. The restarts of a logged attempt are exempt.

**Fix.** A run that [follows a long one](late_long_run_escapes_throttle.md) at the same cut counts as a restart. Its fuel is still charged, so the module's share of the time is the same, but its debt can reach 32 s instead of 1 s before such runs are aborted.

**Test.** `TestScanIsNotThrottledByItsOwnEarlierRuns` in `internal/protocol/partition`.
