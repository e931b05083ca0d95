# Failing look-ups delayed the return of another payment

**Found by** a model tester.

**How it showed.** The look-ups of 1,000 payments got status 500. Another payment's return reached its module 130 s after its event.

**Cause.** The poller pauses after 16 failures in a row, and took payments only by due time.

**Fix.** The first look-up after an event precedes the others, and ignores the pause. While the poller is behind, a second cursor reads each due payment once, 2,560 a second, to find those events. An outage still costs the log a few reports a second, plus one for each event.

**Limit.** A look-up without an event still waits its turn.

**Test.** `TestFailingLookupsDoNotDelayAnEvent` in `internal/protocol/executor`, and `TestSweepReturnsEachDueKeyAndThenLaterEvents` in `internal/core`.
