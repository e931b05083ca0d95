# Leaders stay in a region that loses only large packets (open)

`lossy_region_keeps_leaders`. **Found by** a model tester, on real processes.

**How it showed.** One large entry never replicated, so nothing after it committed, although the other regions had a majority.

**Cause.** Heartbeats are small and have their own connection. Raft's quorum check and the ranks of zones use only them, and nothing ends the term of a leader whose commit index stands still.

**Fix, not tried.** The same as for [a slow region](slow_region_keeps_leaders.md).

**Test.** `TestLeadersLeaveARegionThatLosesOnlyLargeMessages` in `internal/protocol/node` is the expected failure.
