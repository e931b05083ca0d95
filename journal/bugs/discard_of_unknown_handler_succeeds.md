# `sends discard` succeeded for a misspelled handler

`discard_of_unknown_handler_succeeds`. **Found by** a model that reviewed the test changes of [discard_misses_retry_in_flight](discard_misses_retry_in_flight.md).

**How it showed.** The command reported that every partition would discard the sends. The sends to the handler that the operator meant stayed, and could run later.

**Cause.** From protocol 3, every partition records a discard, even without a failed send, because one may be on the way to it.

**Fix.** The command still records the discard, but fails unless a deployed version or a listed send has the handler.

**Test.** `TestSendsAndTimersSurviveARestoreAndReplay` in `e2e`. Its repeated discard expects exit code 1 again, as on fc25118.
