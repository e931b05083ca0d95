# Reading the archive ahead

## Problem

A restore read each segment with a blocking request, in rounds in which all partitions waited for the slowest. With 64 partitions, 140 claims a second and 25 ms a request, 120 s of history
took 27 s to roll forward, which projects to 5.5 hours for a day. A replay and the feed had the same cause.

## The window

A roll-forward keeps a reader of each partition open, and advances only those whose causes have been applied.

| Option | Verdict |
|---|---|
| One pool of bytes for all readers | Rejected. Stalled readers would hold it while the partition that they wait for cannot read. |
| A fixed window for each reader | Rejected. 32 segments of 1 MiB for each of 1,024 partitions are 32 GiB. |
| An equal share of 256 MiB for each open reader, with at most 32 loads, and always one | Chosen. No load waits for a consumer. |

A name gives a segment's leaves and not its bytes, so the last segment predicts them, and the bound is an estimate. The window begins at two loads, since several callers stop after one entry.
Listings are read ahead too: a busy partition has one or two segments in each directory. The consumer starts the loads, so the simulator runs the same code without goroutines.

A page of the feed reads up to 32 segments at once, but only those that its limit of records can reach. It keeps nothing between pages, unlike the [first attempt](#the-first-attempt), and so has none of its two problems.

| Simulated clock, 25 ms a request, no CPU time | One request at a time (computed) | Measured |
|---|---|---|
| Round trips to replay 300 segments | Over 300 | 30 |
| Round trips to read their feed | 600 | 42 |
| 64 readers of 7,200 segments each, which is a day at 140 claims a second | 3.2 hours if no two overlap | 48 s, and 24 s once [packed](archive-packs.md) |

So a day's roll-forward is now bound by applying its entries. On real processes with an S3 mock, on four cores, one run: 120 s of history took 1.2 s at 25 ms a request, and as long without latency.
That run also had [fewer segments](archive-requests.md) and the new roll-forward, so it does not show this change alone. AWS itself was not measured.

Wrong guess: that requests alone made a proof slow. Parsing the listed names with `Sscanf` took 7% of the simulator's CPU time.

# The first attempt

> The rest describes commit 9f5161b, which was reverted. A bug fix that was ported from it has its own entry.

## Its problem

An independent check read about 600 records a second from an S3 archive, against 60,000 from a directory. A page of the feed was one list of one segment,
after a listing, a read of the header and often a second read, all in sequence. A partition writes a segment every 2 s, so under that check's light load a
page had some tens of records. The benchmark hid this twice: its archive was a directory, and it archived a backlog, in the largest segments.

With short segments and 20 ms for each request, the benchmark gave 1,170 records a second. The limit should be the conversion to JSON, at 60,000 to 90,000.
Segments of 60 records then need 1,000 requests a second, so at least 20 in flight.

## Options

| Option | Verdict |
|---|---|
| Longer or merged segments | Not built. The first delays archiving, the second rewrites evidence, and neither hides the latency of large records. |
| A cache of lists, with prefetching | Not built. More consumers than it holds would evict each other's prefetched lists, and multiply the requests. |
| A page from several segments | Not enough alone; see below. |
| A stream that reads ahead, kept by its position between pages | Chosen. Its key is an epoch and a leaf, and each request still cuts it by the current lineage. |

Windows count stored bytes, since a header gives only those. Sequential round trips for 300 segments of 20 commands, under a simulated clock:

| | Full pages | One block a page | Replay |
|---|---|---|---|
| Before | 600 | 600 | 306 |
| Pages from several segments, alone | 337 | 5,264 | |
| With 32 requests in flight, and kept streams | 11 | 11 | 15 |

Wrong guess: that filling a page always helps. The 5,264 would have been the cost for a 33rd consumer with a small `limit`, so it now reads one list, as before.

Replay and a restore's roll-forward had the same cause, and share the read-ahead. They read a large segment's header twice, because a new leader may replace the object
between two ranges. Proofs mostly did not: one takes 7 to 10 requests in a tree of 450,000 leaves. Listing its directories concurrently cut 4 to 6 round trips to 3 or 4.

## Rates

`BenchmarkFeed` over HTTP with SeaweedFS, old and new side by side on a shared machine. Only the ratios are reliable.

| Records a second | Before | After | Before, 20 ms a request | After |
|---|---|---|---|---|
| Short segments, three readings | 5,000 to 5,400 | 64,000 to 67,000 | 1,160 to 1,180 | 51,000 to 54,000 |
| The same at a load average near 100, one reading | 3,700 | 10,100 | 1,040 | 11,400 |
| Segments of 1 MiB, one reading | 27,000 | 61,000 | 7,100 | 61,000 |
| Records of 96 KB, one reading | 121 | 551 | 39 | 514 |

Later readings of short segments, without the old build beside them, gave 28,000 to 57,000.
The S3 client kept 10 idle connections. Keeping all cut a run's dials from 1,231 to 44. On loopback without TLS, the rate did not change measurably.

## What remains

- A retry waits for the stream's read in flight. That lets a slow store make progress, but a hung request now stalls that consumer for the store's 15 s, instead of 1.4 s.
- The simulator keeps no stream between pages, since a goroutine's timing would enter its execution. Only the tests of `ledger` and those on real processes cover that.
- AWS itself was not measured.
