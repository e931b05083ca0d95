# The finalization of protocol 5 ended a timer that called a guarded handler

`finalization_ends_old_timer`. **Found by** a model tester, on real processes, in the fix of [`empty_caller_skips_requirements`](empty_caller_skips_requirements.md). No release had it.

**How it showed.** A recurring timer from protocol 3 called another module's handler with `RequireRole`, and ran each second under protocol 4. At `finalize-upgrade` it stopped for good.
`sends list` was empty, and a deployment without the requirement did not revive it. The changelog promises a retry.

**Cause.** A refused call returns `forbidden`. The handler returned that error, which is a final rejection.

**Fix.** Without a caller, a refused call ends the run with `handler_error`, as a refused send does. The work is then listed and retried.

**Cost.** Such a handler cannot continue after the refusal.

**Test.** `TestTimerWithoutACallerIsRetriedIfItsCalleeRequiresARole` in `internal/core` fails without the fix.
