# One lost message repeats a whole pass of the matching (open)

Simulator seed 3000432. **Found by** a model that reread the changed tests.

**How it showed:** A payment hold lasted over 3 minutes while messages were lost, and ended once the loss stopped. The simulator's new step was then changed to end the
loss after 30 s, which hid the stall.

**Cause:** `commitOutboxStep` has no retry, unlike the pages of a scan. One failure ends the pass, and the next begins up to 30 s later.

**Fix:** None was tried. Retry the idempotent steps, and delete `maxLossyHoldDuration` from `internal/sim`.

**Test:** `TestKnownBugOneFailedStepRepeatsTheWholePass` in `internal/matching` is the expected failure.
