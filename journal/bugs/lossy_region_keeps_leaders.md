# Leaders stay in a region that loses only large packets

`lossy_region_keeps_leaders`. **Found by** a model tester, on real processes.

**How it showed.** One large entry never replicated, so nothing after it committed, although the other regions had a majority.

**Cause.** Heartbeats are small and have their own connection. Raft's quorum check and the ranks of zones use only them, and nothing ends the term of a leader whose commit index stands still.

**Fix.** The leader [gives way after 1 s](../leader-latency.md#a-leader-that-does-not-commit). The zone keeps its rank, so leadership can return while all entries are small, and the next large one then costs another second. The wait before a return doubles from 10 s to [80 s](long_decline_after_giving_way.md).

**Test.** `TestLeadersLeaveARegionThatLosesOnlyLargeMessages` in `internal/protocol/node`.
