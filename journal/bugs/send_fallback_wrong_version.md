# modules/send_fallback_wrong_version

**Found by** an independent model tester. Timers kept failing under a faulty version that was neither active nor the one under which they were set.

**Cause.** Each try overwrote the send's accepting version.

**Fix.** From protocol 3 the first accepting version stays, also through an attempt, and the reads of a throttled attempt name their own version. It adds 34 bytes to a sent command's attempt. A send that had failed
before the upgrade keeps the version of its last try.

**Test.** `TestFailedSendFallsBackOnTheVersionThatAcceptedIt` in `internal/core` failed before the fix. The script passes with 16 of 16 timers.
