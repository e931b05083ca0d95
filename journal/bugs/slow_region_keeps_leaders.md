# Leaders stay in a region whose round trips jump above 1 s (open)

`slow_region_keeps_leaders`. **Found by** a model tester, on real processes.

**How it showed.** The one-way delay of the leaders' region rose to 1 s within a second. No message was lost, so nobody campaigned, and every command exceeded its 2 s. At 0.4 s the leaders move.

**Cause.** `Table.RecordSample` in `roundtrip` discards each sample above 1 s, so the zone keeps its rank. The slow leaders also report all voters as current, since their commit index is just as late.

**Fix, not tried.** A leader that does not commit in time should give way, whatever its heartbeats say.

**Test.** `TestLeadersLeaveARegionWhoseRoundTripJumps` in `internal/protocol/node` is the expected failure.
