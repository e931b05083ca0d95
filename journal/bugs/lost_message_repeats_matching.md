# One lost message repeats a whole pass of the matching

Simulator seed 3000432. **Found by** a model that reread the changed tests.

**How it showed:** A payment hold lasted over 3 minutes while messages were lost, and ended once the loss stopped. The simulator's new step was then changed to end the
loss after 30 s, which hid the stall.

**Cause:** `commitOutboxStep` and `readHolds` had no retry, unlike the pages of a scan. One failure ended the pass, and the next began up to 30 s later.

**Fix:** Both repeat a request up to five times after `unavailable` or `outcome_unknown`. Each attempt has a new ID, so a partition cannot tell it from a step of
another pass. A refusal still ends the pass. The simulator's limit on the loss of messages is deleted.

**Test:** `TestHoldEndsAlthoughEverySecondRequestFails` in `internal/protocol/matching`.
