# After a rollback, a leadership passed between two builds without end

Fixed before any release had it. **Found by** a model tester, on real processes.

**How it showed.** Five nodes ran this build under protocol 5. One was stopped, the others were rolled back to the fifth release, and the first returned.
In the idle cluster, its partition then changed leaders three or four times in 30 s, in both runs. With the node stopped only after the rollback, it did not.

**Cause.** The control leader had set `acting_leader` for the silent node. A control leader of the fifth release keeps that field as unknown, and never clears it.
A leader of this build handed over to the acting leader, and one of the fifth release back to the first of the target. Only the backoff of handovers slowed that down.

**Fix.** `version.ActingLeaders`: the field is set only from protocol 6, which no earlier build runs.

**Test.** `TestNoActingLeaderIsNamedUntilTheUpgradeIsFinalized` in `internal/protocol/node`.
