# A query with many reads after its scan never finished at a distance

`index_query_never_finishes_at_distance`. **Found by** a model tester, on real processes. It came with the [cut](../index-snapshots.md), and was not released.

**How it showed.** At a round trip of 30 ms, a query that scanned an index and then read 30 rows of another partition was `unavailable` on every try. `3cee434d` answered the second or third.

**Cause.** Each undeclared read takes three round trips. A logged query leaves its discovered reads with its leader for the retry, and one at a cut left nothing.

**Fix.** The leader that runs a query keeps the keys of its reads once it is 500 ms old, and a later run that misses a row asks for those too. The rows are always read at the new cut.
The client's node would have been simpler, but a retry through a load balancer reaches another. A try adds only the reads that fit into its time, so 64 reads at 30 ms take up to five tries.

**Test.** `TestRetryOfASlowScanBeginsWithItsDiscoveredReads` in `internal/protocol/partition`.
