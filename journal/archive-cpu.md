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

My first conclusion was not to build it, since it only moves work between equally busy nodes once leaders are spread. But one hot partition on nodes of two cores is a stated goal, and there the leader's node is the limit.

| Option | Verdict |
|---|---|
| One follower archives by itself, and the leader marks what it reports | Rejected. It needs to know what is released, a choice of that follower, and every rule about stalls and handovers a second time. |
| The leader reads each segment as before, and asks a follower to write the same one | Chosen. Without a confirmation within 2 s, the leader writes it, so each existing rule still holds. The read stays on the leader: 2 to 8 samples. |

Only a segment of 1 MiB or more is delegated, and none while the backlog is twice that segment's size. The table has the samples of the leader's process in 8 s of
`quorate bench --partitions 1 --rate 10000 --payouts bulk`, in alternating runs on the same busy machine. The samples of its apply path, which did not change, show the drift.

| Writer | Leader's samples | Of the apply path | Ratio | All nodes, µs a claim | Receipt to call, p50 in ms |
|---|---|---|---|---|---|
| Leader | 2,442; 2,344; 2,509 | 629; 585; 659 | 3.88; 4.01; 3.81 | 199; 204; 203 | 418; 407; 406 |
| Follower | 2,177; 2,397; 2,357 | 645; 668; 653 | 3.38; 3.59; 3.61 | 202; 198; 205 | 492; 405; 417 |

So the leader's node has about 8% less to do, and the total is unchanged. Capacity on two-core nodes was not measured. The longest delay of a payout rose from 2.3 to 2.6 s. It is that of the last claims of a run; a follower that gets no further entry
notices the commit of the last segment only at its next tick.

Two of 99 new simulator seeds then timed out while an operator reviewed hundreds of intents after a manual hold. Both delegated every segment, and each resolution waits for one, so that tick was the likely cause. A leader now writes
a segment for which a decision waits. Both seeds pass, but the change also alters their executions, so a second reader measured the cause in their logs. The simulated operator resolves one intent at a time, and has 180 s.

| Build | Seeds 4001184 and 4001268 | Simulated time for each resolution, in lists of up to 100 |
|---|---|---|
| `61049605` | Both time out, while the count of reviews still falls | 355 to 447 ms |
| `6d62b082` without its change of the condition | Both pass, with other executions | 372 to 471 ms, and 112 ms in one list |
| `6d62b082` | Both pass | 108 to 188 ms |
