# A page of an index had half a transaction

`index_page_shows_half_a_transaction`. **Found by** a model tester, on real processes. The manual admitted it.

**How it showed.** Beside one client that moved a cent between two partitions, 34% to 47% of the strong pages had a wrong sum.

**Cause.** Each partition answered at its own moment, and so did the query's other scans and `Get`s.

**Fix.** All reads of the query are at [one consistent cut](../index-snapshots.md), which also gives the cost. The reproduction then had 0 wrong sums in 2,670.

**Test.** `verifyAtomicity` in the simulator's index seeds fails without the fix. `cut_read_test.go` in `internal/core` covers a partition's part, and `TestCutIncludesTheEntriesThatAnyPartitionKnows` the node's.
