# Cheaper cache misses and fewer rewrites

> The measurements are of commit 9f5161b, which was reverted. `pointread` and the splits were ported from it unchanged; see [row-table](row-table.md).

## Problem

With 5 million members, a claim took 578 µs on five nodes, against 440 on a small state. In one node's profile, 0.29 members a claim
missed the read cache, at 49 µs each (9% of its CPU time), and compaction took 8%. That node had compacted 9.4 GB to keep 1.2 GB.

The machine had more runnable threads than cores. Counts are the figures to trust; CPU times compare only within a table.

## Compaction

I kept the tables that a node ingested at 25,000 commands/s, and ingested them again under other options, waiting for compaction after each batch.
A repetition of one variant differed by 0.4% in keys. Cells are millions of keys and GB that compactions wrote.

| Variant | 8 partitions, 5 million members, retention 1 minute, 280 s | 64 partitions, 1 million members, 1 minute, 180 s | 8 partitions, 200,000 members, a week, 240 s |
|---|---|---|---|
| Before | 157; 10.3 | 72; 5.8 | 65; 3.8 |
| Outputs split at each group, and before its entities' rows | 147; 9.6 | 69; 5.7 | |
| ... and around its dedup records | 145; 9.6 | 45; 4.2 | |
| ... and around its leaves (**kept**) | 112; 5.9 | 31; 2.9 | 47; 2.7 |
| ... and between entity types | 108; 5.7 | 31; 2.8 | |
| Level 0 compacted at a depth of 18 instead of 9, no splits | 83; 4.9 | 28; 2.2 | 63; 3.3 |
| That, with the kept splits | 71; 3.9 | 23; 1.8 | 49; 2.6 |

Compaction's CPU time followed the keys, at 0.7 to 1.2 µs each. Part of every gain is deferred work: the kept variant ended with 20.9, 8.7 and 12.2 million
keys in the last level, against 22.0, 13.5 and 14.4 before.

The event log showed the cause. Once a group's range of the base level was empty, Pebble ingested the next batch straight into that level. Its range deletions made it
the next table to compact, and it spanned the group from the marker to the last system key, so it rewrote all the group's dedup records. That emptied the range again.
With splits, tables of leaves and dedup records are moved down and deleted whole. [An earlier trial](storage-lifetimes.md#what-does-not-matter)
found only 12% in bytes, with `BenchmarkClaim`, which collects no dedup record.

No gain: tables of 2 or 4 MiB, a level multiplier of 30, a base level of 64 or 256 MiB, and no multi-level compactions. Memtable flushes are not split,
since each would sync several files for each idle group.

## Reads

Of a miss's 49 µs, 19 went into opening an iterator on each of about seven tables, 5 into their filters, and 16 into the data block. Of those 16, half was
its allocation and the block cache. Pebble has no option that tests the filter first.

| Option | Verdict |
|---|---|
| One long-lived iterator for each group | Keeps level 0 open, but seeks in every level, and pins deleted files. Not built. |
| A denser read cache | Would fit this benchmark's 5 million members, and not Nivara's. Not built. |
| Mapped files | Their pages count as resident memory, and an I/O error becomes a signal. Not built. |
| **Filters and indexes in memory, and one block read into a reused buffer** | `pointread`. It has half of the block cache's budget. |

A second implementation of a read could give a wrong answer, so it decides only the plain case, with Pebble's own block decoder, and leaves all else to Pebble: writes in progress, memtables, range
deletions, the first release's columnar tables, and every error. It agreed with a scan on 10 million keys of four replayed databases. Of ten planted bugs the tests caught eight, and two tests were added for the others.

CPU µs for each random member in a loop, three alternating runs:

| Database | Pebble | `pointread` |
|---|---|---|
| Depth 9 | 30.6, 28.4, 28.8 | 16.2, 15.9, 14.9 |
| Depth 18 | 36.3, 34.3, 32.2 | 16.6, 15.2, 16.1 |
| Depth 18, blocks of 4 KiB; not kept, since compaction took 10% longer | 34.6, 30.9, 29.8 | 13.7, 12.4, 13.8 |

## Together

Three single nodes side by side, with 5 million members, a retention of 2 minutes, and 6 million commands offered at 20,000/s. Other work overloaded all three, which adds retries and
scans, and most to the slowest. One run each; all passed their checks. Shares are of each node's profile.

| Build | Receipts/s | CPU µs a claim | Reads of one key | Scans | Compaction | Keys written to tables, millions |
|---|---|---|---|---|---|---|
| Before | 10,092 | 220 | 18.4% | 4.0% | 8.9% | 158 |
| Splits and `pointread` (**kept**) | 13,425 | 173 | 7.5% | 3.6% | 8.4% | 137 |
| That, at depth 18 | 13,545 | 171 | 8.5% | 4.9% | 4.8% | 113 |

Depth 18 returns most of its gain in reads and scans, so it was not kept. Reads that `pointread` left to Pebble were 1.3 of the 7.5%.
Each of a claim's keys is still rewritten about three times within minutes, and more often as the state grows. Lowering that needs tiered levels, or keys that keep new rows together.
