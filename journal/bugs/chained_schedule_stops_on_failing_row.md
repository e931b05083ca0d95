# A failing row was skipped, or stopped a schedule

`chained_schedule_stops_on_failing_row`. **Found by** a model tester.

**How it showed.** A job with an `Interval` dropped a visit that had failed for an hour. A job without one waited for good, so a schedule that its completion handler continues never had a second run.

**Cause.** A visit could exist only inside its run, and only the end of a run starts the next.

**Fix.** From protocol 6, a visit that fails at its deadline moves to the job's overdue run on that partition, and is retried there. The deadline is an hour after the first failure, or the next due time if that is earlier. A retry falls on the deadline, so the backoff adds no delay.

| Design | Result |
|---|---|
| The next run stands for the missed visit (protocol 5) | A monthly accrual loses a month, and nothing shows it after the next run has begun. |
| Each ended run stays on its partitions | A job with an interval of 1 s adds 86,400 runs a day to a list that every entry reads. |
| The owner stores the rows, and starts a run for them | A job would have two runs at once, and each key would cross a channel twice. |
| One overdue run for each job and partition | Built. It reuses the pause, cancellation, rate and invariants of a run. |

**Cost.** A completion can now precede a visit. It then has a `FailedCount`. One neglected row adds a queued send for each run, up to a stated limit.

**Tests.** `internal/core/job_overdue_test.go`, `TestFailingVisitOutlivesItsRunAndCommitsOnce` for `sdktest`, `TestFailingRowIsShownAndPaidOnceWhileItsScheduleContinues` in `e2e`, and the simulator's odd seeds with jobs.
