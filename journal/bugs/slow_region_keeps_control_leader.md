# The control group's leader stays in a slow region (open)

`slow_region_keeps_control_leader`. **Found by** a model tester, on real processes.

**How it showed.** At a one-way delay of 0.7 s, `effects pause` and `token create` ended as `outcome_unknown` for as long as it lasted, while payouts continued.

**Cause.** `balanceLeaders` and `planLeaders` in `topology` omit the control group, and `planner.isDue` never replaces a leader.

**Fix, not tried.** Place that leader like the others. The test uses 0.4 s, at which the partitions' leaders do leave.

**Test.** `TestControlLeaderLeavesASlowRegion` in `internal/protocol/node` is the expected failure.
