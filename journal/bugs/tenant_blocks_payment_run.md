# One row stopped a job's schedule

`tenant_blocks_payment_run`. **Found by** a model tester.

**How it showed.** A clinic's bank account of 256 KiB made its visit break a limit, and no later weekly run paid any provider.

**Cause.** A visit was retried for good, and only the end of a run queues the next.

**Fix.** From protocol 5, a visit that fails once the next run is due, and at least an hour after its first failure, counts as failed. The next run visits the row again. Before, all rows missed every later run; now that row misses its own. The next run is up to an hour late, which is the longest backoff.
The hour keeps a brief fault from skipping rows of a job with a short interval. Overlapping runs were rejected, since the row would collect one retry for each interval. A job without a next run still waits.
The script waits only 30 s, so it passes through the example's own bound on an account.

Protocol 6 [keeps that visit](chained_schedule_stops_on_failing_row.md).

**Test.** `TestProtocol5DropsAVisitThatDelaysTheNextRun` in `internal/core`.
