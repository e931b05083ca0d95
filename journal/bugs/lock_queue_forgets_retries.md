# A retry joins the end of a lock's queue (open)

`lock_queue_forgets_retries`. **Found by** a model developer, on simulated partitions.

**How it showed.** Of 33 clients that repeated a query on one home, 22 got no result for 40 s.

**Cause.** The queue is in order of each try's arrival. [The fix for conflicts](scheduled_query_starves.md) left that as it was.

**Fix, not tried.** Queue a retry by its first try.

**Test.** `TestEveryClientOfAnOverloadedHomeGetsAResult` in `internal/protocol/partition` is the expected failure.
