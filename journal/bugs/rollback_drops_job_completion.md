# A rollback dropped a job's completion

`rollback_drops_job_completion`. **Found by** a model tester, on real processes.

**How it showed.** A run ended while the active version had the job without `OnCompletion`. The handler never ran.

**Cause.** The starting version served only if the active one could not run the job.

**Fix.** From protocol 5, it also serves if the active one lacks the handler, as it does for a callback. A version that removes `OnCompletion` thus no longer silences the jobs that were started before it.

**Test.** `TestCompletionRunsUnderTheStartingVersionIfTheActiveOneLacksItsHandler` in `internal/core`, which had expected the loss.
