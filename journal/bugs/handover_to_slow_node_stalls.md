# Leadership returns to a node whose apply loop cannot carry it

`handover_to_slow_node_stalls`. **Open. Found by** the [runs on 15 machines](../tail-at-full-size.md#what-stands-in-the-way).

**How it showed.** After a region's return, the hottest partition went to a node whose apply loop was then logged as stalled, and stopped for 1.6 s.

**Cause.** A follower accepts leadership if its apply loop keeps up, which does not show that it keeps up with a leader's work. A leader hands over only after its loop has finished no entry for 1 s, and no command is proposed meanwhile.
What delayed the loop on the machines was not traced.

**Why it stays.** The [repeated changes](busy_leader_bounces.md) are fixed: such a node now declines leadership for 10 to 80 s. Each attempt still costs one gap.
Placement now [predicts a lack of processor time](../leader-placement.md), and returns no leader to such a node (`TestLeadersReturnOnlyToNodesThatCanCarryThem`). The test's stall has no sign before the handover.
Its limit is less than two handovers and two ticks, and a shorter limit on stalls would move leaders at every brief one. That was not tried.

**Test.** `TestReturnOfARegionTakesNoLongerIfItsApplyLoopStallsAsLeader` in `internal/protocol/node` is an expected failure. It injects the stall, only while the preferred node leads.
Leadership goes to that node and on to another of its region, with a gap of 1.43 s. Without the stall, the gap is below 272 ms.
