# A lost repeat of an event asked for a second correction

**Found** by a model tester, by reading; reproduced in a test of a partition. History kept an event's review and lost its repeat. The manual hold then asked for a correction of the books too.

**Cause.** Each discarded escalation was a lost decision, whether or not it had changed anything.

**Fix.** The leader flags an escalation that its state already covers, and the hold skips those. The repeat is still logged, because its acknowledgement must wait until the first one is stable.
A repeat that arrives before the first is applied has no flag, so a cut between those two still reports it.

**Cost.** Up to three reads for each escalation. **Test.** `TestLostEventIsReportedOnlyIfItsReviewIsLost`.
