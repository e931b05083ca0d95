# Leaders stay in a region whose round trips jump above 1 s

`slow_region_keeps_leaders`. **Found by** a model tester, on real processes.

**How it showed.** The one-way delay of the leaders' region rose to 1 s within a second. No message was lost, so nobody campaigned, and every command exceeded its 2 s. At 0.4 s the leaders move.

**Cause.** `Table.RecordSample` in `roundtrip` discards each sample above 1 s, so the zone keeps its rank. The slow leaders also report all voters as current, since their commit index is just as late.

**Fix.** A leader whose entry is uncommitted after 1 s [orders a voter beyond the fault to campaign](../leader-latency.md#a-leader-that-does-not-commit). Samples above 1 s count as 1 s once they have kept arriving for that long, so the zone also loses its rank. The commands in flight can end as `outcome_unknown`.

**Test.** `TestLeadersLeaveARegionWhoseRoundTripJumps` in `internal/protocol/node`.
