# The archive's CPU time, and who writes the segments

## Problem

The archive took 13 µs a claim with 8 partitions and 31 µs with 64, all of it on leaders. The plan was to cut that, and to let a follower write the segments.

## What it costs

These are shares of a `perf` profile of `quorate bench --payouts bulk`, with five nodes on three cores of a busy machine, one run each. Only ratios within a row are reliable.

| Partitions, claims a second | Locations | Archive, µs a claim | All stages | Guest code |
|---|---|---|---|---|
| 1, 7,000 | 1 | 5.3 | 261 | 24.1 |
| 1, 7,000 | 3 | 7.8 | 264 | 26.0 |
| 16, 2,500 | 1 | 19.4 | 1,008 | 66.6 |
| 16, 2,500 | 3 | 28.2 | 1,017 | 62.7 |

So the archive is 2% of a claim, and 3% with three locations, which share one compression and one encryption. With 16 partitions, compression and encryption were 36% of it, writing the two files 36%, and
reading the identity, the predecessor and the key file about 10%.

| Change | Gain | Verdict |
|---|---|---|
| Read the identity once, and check the endpoint again only if it is a sole bucket | 2 objects read for each segment instead of 7. `BenchmarkWriteSegment`, alternately: 5.1, 6.5, 7.1 and 5.7 ms of CPU time before, and 5.3, 6.1, 6.1 and 5.3 ms after. | Kept for the requests. The time is within the spread. |
| No entropy coding of leaves | The same bytes in 12.1 ms instead of 14.7, for the segments of about 15,000 claims: under 0.2 µs a claim | Not worth a second encoder |
| No entropy coding of entries | 19.3 ms instead of 21.5, and 6% more bytes | Rejected |
| Sync only the directories that a write has created | At most the 13% that `fsync` takes | Rejected: another process may have created one and crashed before its sync. |
| Rewrite the lineage less often | Up to half of the files | Rejected: the lineage is what shows that an archive has lost its last segment. |

## A follower as the writer

In the runs with one partition, the archive took 134 of the leader's 2,268 samples, and 215 of 2,468 with three locations. Only 4 and 2 of them were on the apply loop, which had about 500. The rest runs on other goroutines.
With 16 partitions, every node led some, and had between 30 and 40 archive samples of about 1,800.

A follower could therefore relieve a leader by at most 6 to 9%, and only if one partition saturates all cores of its node. Where leaders are spread, it moves work between equally busy nodes, and adds two messages for each segment,
and one more timeout before a stalled write is handed over. It was not built. A node of one or two cores that leads a hot partition would be the reason to build it.
