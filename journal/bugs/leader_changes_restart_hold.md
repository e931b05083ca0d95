# Each new leader waited for the last calls again

**Found by** a model tester.

**How it showed.** With a `request_timeout` of 30 s and a change of leader every 20 s, the hold never ended.

**Cause.** Each leader moved the period's end to its own present, and kept that only in memory.

**Fix.** The period and the pages are stored on the lowest held partition, from protocol 5 ([the design](../resumable-matching.md)). Below it, a node keeps its progress for a minute after it has lost the partition.

**Test.** `TestEachLeaderContinuesTheListingOfItsPredecessor` in `internal/protocol/partition`.
