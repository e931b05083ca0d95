# A rollback to the fourth release made a valid query `invalid_request`

`rollback_fails_valid_scan`. **Found by** a model tester, on real processes, before any release had it.

**How it showed.** One node restarted with `3cee434d` and took over some partitions. A query in flight got status 400, "home is not on partition 4", which no client retries.

**Cause.** Only the request for a position expected an earlier release. The answer to a later run at the cut went to the client unchanged.

**Fix.** Such an answer is `unavailable`. The first run has accepted the query, and a retry gets a true refusal from there.

**Test.** `TestRunOnANewLeaderOfAnEarlierReleaseIsRetryable` in `indexquery`.
