# One tenant's waiting jobs delayed all timers

`tenant_job_starts_delay_others`. **Found by** a model tester.

**How it showed.** With 80,000 waiting jobs, another tenant's timer and job were seconds late.

**Cause.** Each waiting run polled with a timer, in the module's one subqueue on partition 0.

**Fix.** From protocol 5 a run waits in a stored list, and the end of a run begins the next. Tenants take turns. A waiting run costs up to two small records and no work. A quota was rejected: a start is a send, whose command has already committed.
The records of finished jobs are still kept for good.

**Test.** `TestWaitingRunsTakeNoTimerAndTenantsTakeTurns` and `TestPausedOrCancelledRunLeavesItsTurnToTheNext` in `internal/core`. The script `tenant_job_starts_delay_others` waits for 80,000 queued sends, which no longer occur.
