# recovery/remote_reads_query_never_answers

**Found by** an independent model tester. A query of 15 undeclared entities on other partitions got no answer in 25 s of retries, at a round trip of 10 ms.

**Cause.** Discovery took longer than the request timeout, and each retry began it again.

**Fix** (protocol 3, `internal/protocol/partition/query_reads.go`). The leader keeps the keys that an abandoned query has discovered, and logs them with a retry.
The rows are read afresh. Joining the pending attempt, as a command does, would be a stale read: its decider may have run before the retry arrived.

**Cost.** The first try still times out. A leader keeps up to 128 keys for each of 256 queries, for a minute. Keys that depend on the query's randomness gain nothing.

**Test.** `TestRetryOfAQueryContinuesItsDiscovery` in `internal/protocol/partition` failed before the fix. The script passes.
