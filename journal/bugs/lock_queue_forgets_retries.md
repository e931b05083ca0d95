# A retry joined the end of a lock's queue

`lock_queue_forgets_retries`. **Found by** a model developer, on simulated partitions.

**How it showed.** Of 33 clients that repeated a query on one home, 22 got no result for 40 s.

**Cause.** The queue was in order of each try's arrival. [The fix for conflicts](scheduled_query_starves.md) left that as it was.

**Fix.** The replica [remembers the start](../lock-waits.md) of each wait that ends without a result, and gives it to the next equal request.

**Cost.** At most 8,192 times for each partition, and one hash for each request while there are any. A new leader knows none.

**Test.** `TestEveryClientOfAnOverloadedHomeGetsAResult` in `internal/protocol/partition` fails without the fix.
