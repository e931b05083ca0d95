# Leaders stay in a region with narrow links

`narrow_region_keeps_leaders`. **Found by** the developer of leader placement, on real processes.

**How it showed.** With 12 KB/s for each connection of the leaders' region, a claim of 900 lines committed in about 1 s. The leaders stayed, or left and returned. A client in another region paid that time twice, and half or more of its large claims timed out.

**Cause.** Zones are ranked by the round trips of heartbeats, which are small and have their own connection. A leader [gives way](../leader-latency.md#a-leader-that-does-not-commit) only for an entry that is uncommitted after 1 s.

**Fix.** The third entry within a minute that is uncommitted after 0.5 s counts as overdue, if the node's backlog needs under 0.2 s at 256 KiB/s and the quorum is 4 to 250 ms away. A large entry on sound links therefore does not count.
In the simulated cluster, with a command of 8 KB every 3 s for 200 s, 7 of 66 took over 500 ms, instead of all.

**Limits.** Ranks still ignore bandwidth. The leader returns on trial, three times in those 200 s, and each trial costs up to three slow commands. A partition with only small entries stays. If all links are that narrow, leaders give way although none does better.

**Tests.** `TestLeadersLeaveARegionWithNarrowLinks` and `TestFewCommandsAreSlowWhileTheLeadersRegionHasNarrowLinks` in `internal/protocol/node`.
