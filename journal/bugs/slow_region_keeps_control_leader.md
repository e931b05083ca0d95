# The control group's leader stays in a slow region

`slow_region_keeps_control_leader`. **Found by** a model tester, on real processes.

**How it showed.** At a one-way delay of 0.7 s, `effects pause` and `token create` ended as `outcome_unknown` for as long as it lasted, while payouts continued.

**Cause.** `balanceLeaders` and `planLeaders` in `topology` omit the control group, and `planner.isDue` never replaces a leader.

**Fix.** `orderControlVoters` puts the voters that would need over 300 ms for a commit last in the target. The rule for [overdue commits](../leader-latency.md#a-leader-that-does-not-commit) applies to this group too. The new leader counts every outage from zero.

**Test.** `TestControlLeaderLeavesASlowRegion` in `internal/protocol/node`.
