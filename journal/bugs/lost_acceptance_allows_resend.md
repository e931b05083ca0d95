# A lost `resolve accepted` was not reported

**Found** by a model tester. `restore --until` discarded the resolution, nothing listed it, and `resend` paid again.

**Cause.** Three lists said what a decision is: for its acknowledgement, for its report and for its remedy. The second lacked two actions.

**Fix.** `policy.OperatorDecision` is the one table, and a test requires a row for each action. Whatever waits for the archive is reported after its loss. A lost acceptance marks its key, like
a lost `resolve applied`, so the intent has the reason `lost_resolution`. An operator can still override that, since the history may have been cut to undo the decision.

**Tests.** `TestLostAcceptanceIsReported`, `TestEveryActionHasAConsistentOperatorDecision`.
