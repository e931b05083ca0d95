# Leaders alternate between two regions while a third is throttled

`throttled_region_reorders_others`. **Found by** a review of the speed work, by a model.

**How it showed.** With 2 KB/s on the simulated links of region c, the leaders changed between a and b ten times in 170 s. With region a throttled, they changed between b and c.

**Cause.** A zone's score includes the round trips of all zones' clients. Those to the throttled zone were hundreds of milliseconds, and varied independently by more than the two sound zones differed.

**Fix.** A client's round trip counts as the least that the control leader has seen, plus the excess that all links of the judged zone share. The quorum's round trip stays the current one. Without that excess, leaders stayed too long in a lossy region.

**Cost.** If one route between two regions becomes longer for good, only its effect on quorums counts, until the control group has a new leader.

**Test.** `TestThrottledRegionMovesNoLeaderBetweenTheOthers` in `internal/protocol/node`.
