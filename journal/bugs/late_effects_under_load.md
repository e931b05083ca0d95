# Effects waited up to 13 s in a busy cluster

`late_effects_under_load`. **Found by** a model developer, in the benchmarks of the manual.

**How it showed.** At 10,000 commands a second on 64 partitions, a payout left up to 12.7 s after its receipt, where the README gives about 3 s.

**Cause.** A leader [deferred](../archive-requests.md) a small segment for 12 s unless the cluster had published 128 entries for each partition since its last one. A tick puts many commands into an entry, so that took
several seconds at any load. When the load ended, it never happened. Nearly every payout waits for the coldest partition. The followers that write large segments were suspected, and were not the cause.

**Fix.** A leader defers nothing if the average partition logged 16 entries a second in either of its last two intervals. The current interval does not count: by reasoning, a quiet cluster's leaders publish together, and that burst would look like load.
A leader also asks only a current follower to write a segment. A dead one cost 2 s.

`quorate bench --nodes 3 --partitions 64 --rate 3000 --duration 25s --payouts bulk --members 20000 --providers 4000`, one run each on a busy machine:

| Receipt to gateway call, s | p50 | p99 | Longest |
|---|---|---|---|
| Before | 3.7 | 12.4 | 13.0 |
| After | 2.9 | 3.2 | 3.3 |

**Cost.** Between 1,000 and 4,000 entries a second on 64 partitions, up to four times as many segments (computed). After a quiet period, a load's first interval still waits for the 128 entries.

**Test.** `TestBusyClusterDefersNoSegmentEvenWhenItsLoadEnds` and `TestLeaderAsksNoFollowerThatIsBehind` fail without the fix. `TestLightlyLoadedClusterDefersItsSegments` bounds the cost.
