# A version that expires only another table paid an expired invoice again

`version_ignores_expiry_of_table`. **Found by** a model tester, on real processes.

**How it showed.** As `rollback_past_expiry_pays_twice`, a rollback to it was accepted. As `old_timer_ignores_expiry_floor`, a timer fell back on it.

**Cause.** Both guards asked whether the version had any expiry handler.

**Fix.** The control group compares each table and, for a rollback, its time field. From protocol 5, a floor names its tables, and a version that ignores one fails. Its timers wait for a deployment that can run them. Rows without a time count from the moment at which such a version is barred. [Checked expiry](../checked-expiry.md) has the design and its cost.

**Test.** `TestNoVersionIgnoresTheExpiryOfOneOfItsTables` in `internal/library/schema`; `TestTimerDoesNotFallBackOnAVersionThatIgnoresAnExpiringTable`, `TestUndatedRowOfAnEarlierVersionsTimerGetsAWholeRetention` and `TestDeploymentThatLetsATableExpireFailsNoCommand` in `internal/core`.
