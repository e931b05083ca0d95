# After `--new-archive`, the intents of the backup's timers were sent without review

`timer_escapes_unknown_resolution`. **Found by** a model developer, from reading the code. It has not been tried on real processes.

**How it showed.** In a test of the state machine, a timer was due in lost history, and the archive had no resolutions of that period. The timer ran again, and its intent had no mark,
although an operator may have declined that key, or paid it by other means.

**Cause.** The mark for [unknown resolutions](K2.md) compared only the intent's creation time with the cold start.

**Fix.** It also covers an intent with a cause (a timer, send or callback, on any partition) that was due or ran between the loss and the cold start. Intents already carry those periods.

**Cost.** A chain of timers that was due in the lost period needs review until it is five steps and 24 hours past it. Steps within 6 hours share a period, so a timer that was set shortly before the loss can too.

**Test.** `TestUnknownResolutionsCoverWhatFollowsFromWorkThatWasDueInLostHistory` in `internal/core` fails without the fix.
