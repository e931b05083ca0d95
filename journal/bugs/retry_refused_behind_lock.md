# recovery/retry_refused_behind_lock

**Found by** an independent model tester. 20 of 20 retries of a committed command got 429 while other requests waited for its locked home.

**Cause.** A command joined the lock queue before dedup was consulted.

**Fix.** A command that dedup will answer bypasses the queue. It costs one look-up for each command whose home has a queue.

**Test.** `TestRetryGetsItsReceiptWhileRequestsWaitForItsHome` in `internal/protocol/partition` failed before the fix. The script passes with 20 receipts.
