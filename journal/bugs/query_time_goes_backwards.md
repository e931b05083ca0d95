# A query's time went backwards on a node with an untrusted clock

**Found by** a model's reading of `runQuery`, and confirmed on simulated partitions.

**How it showed.** On an idle partition, a session's second query went to a follower with an untrusted clock. Its `ctx.Now` was 1 s before the first one's, so something that had expired could be valid again.
While no replica's clock is trusted, nothing is logged, and the difference has no bound. Session reads must never go backwards, and strong reads must be linearizable.

**Cause.** A query gets its replica's clock. Without a trusted one it got the time of the last log entry.

**Fix** (`internal/protocol/partition/read.go`). Such a replica refuses the query as `unavailable`. After a follower's refusal the router asks the leader, and a leader hands over to a replica with a trusted clock.

**Cost and limits.** A partition without any trusted clock answers no query, even one that ignores the time.

**The remainder.** That fix left the difference between two trusted clocks: a follower that was 200 ms slow showed as valid a row that the same session had seen expired. [Session time](../session-time.md) removes it.

**Test.** `TestQueryIsRefusedWithoutATrustedClock` in `internal/protocol/partition` fails without the fix. Two tests that ran a query without a trusted clock now run it with one.
