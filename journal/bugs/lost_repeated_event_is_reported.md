# A lost repeat of an event asked for a second correction

**Found** by a model tester, by reading; reproduced in a test of a partition. History kept an event's review and lost its repeat. The manual hold then asked for a correction of the books too.

**Cause.** Each discarded escalation was a lost decision, whether or not it had changed anything.

**Fix.** The leader flags an escalation that its state already covers, and the hold skips those. The repeat is still logged, because its acknowledgement must wait until the first one is stable.
An escalation waits on the leader until an earlier one of its payment has been released, since the state shows a repeat only then.
Flagging it by the earlier request alone was rejected: that one can still be refused, and the flag would then hide a real loss.

**Cost.** Up to three reads for each escalation, and one commit's wait for a simultaneous one.
**Tests.** `TestLostEventIsReportedOnlyIfItsReviewIsLost` and `TestLostRepeatThatArrivedBeforeTheFirstWasAppliedIsNotReported`.
