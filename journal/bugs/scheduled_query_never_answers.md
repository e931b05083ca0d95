# modules/scheduled_query_never_answers

**Found by** an independent model tester, as a regression of scheduled runs. With a round trip of 10 ms, a query of 15 remote entities from `ctx.NewID` timed out on every retry.

**Cause.** The first schedule allowed 10 ms a restart, so the query was late and was scheduled again, beyond the request timeout. A retry gets only the saved reads, which suit a past time.

**Partial fix** (protocol 3). A query's first schedule allows up to 50 ms a restart. Under contention, it can hold its locks for that much longer.

**Open.** The query takes 2.5 times its discovery, and never answers if that exceeds the request timeout. Not scheduling it would give it a time before a write that it reads.
A retry would have to join an attempt whose run is still to come; there was no time to attempt that.

**Tests.** `TestQueryWithSlowRestartsIsScheduledOnce` in `internal/core`. `TestRetryOfAScheduledQueryContinuesItsDiscovery` is expected to fail.
