# Leaders stay in a region with narrow links

`narrow_region_keeps_leaders`. **Open. Found by** the developer of leader placement, on real processes.

**How it showed.** With 12 KB/s for each connection of the leaders' region, a claim of 900 lines committed in about 1 s. The leaders stayed, or left and returned. A client in another region paid that time twice, and half or more of its large claims timed out.

**Cause.** Zones are ranked by the round trips of heartbeats, which are small and have their own connection. A leader [gives way](../leader-latency.md#a-leader-that-does-not-commit) only for an entry that is uncommitted after 1 s.

**No fix was tried.** A shorter limit would also move leaders for a large entry on sound links. A fix needs a measure of each pair of zones' bandwidth, also between those that carry no entries.

**Test.** `TestLeadersLeaveARegionWithNarrowLinks` in `internal/protocol/node` is an expected failure.
