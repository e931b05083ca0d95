# A start and new keys that read no old rows

## Problem

Each start verified every block of Pebble, and then read all keys into the groups' Bloom filters. Until that ended, each new claim ID cost several reads.
The filters saturated at 80 million keys, were read again whenever one was full, and took at least 512 KiB for each group: 512 MiB at 1,024 partitions.

## Options

| Option | Verdict |
|---|---|
| Store the filters | They still saturate, and a crash loses the last keys. Not built. |
| Only Pebble's filters | A new key is tested against about 20 tables, mostly of level 0. Not built. |
| **A filter of the recent keys, and the filters of the tables that are older** | Chosen. A new key is tested against the one to three levels that have older records. |

A table is older if its least sequence number precedes the filter's creation. The test only rules keys out, so it may use a list of tables that later writes have outdated.
The last level had no filters, since Pebble reads none there. It has them now, and one of an earlier release's tables is built when that table is first tested.

Filters take 1.25 bytes a key, so some must stay on disk. Pebble's checksum covers a whole filter, and a damaged bit would hide a paid claim.
The first load therefore verifies the block, and keeps a CRC of each KiB. Index blocks shrank from 64 to 4 KiB, so that they can stay on disk too.

A new key is tested for its prefetch, its read and its checkpoint. A small table of absent keys saves the repetitions. It holds whole keys: with hashes alone, a client could choose a collision.

## Measurements

`BenchmarkClaim` with 8 groups is storage's CPU time for a claim on one node. Each row is one run, side by side with the earlier build on a busy machine. All new builds include the [state hash](confirmed-checkpoints.md), at about 1 µs.

| Build | Claims, millions | Earlier, µs | New, µs | Reads of absent keys, for each claim |
|---|---|---|---|---|
| One key filter | 3 | 12.6 | 13.2 | 0.0001 |
| The same | 10 | 14.5 | 23.8 | 0.10 |
| **Two generations; the tables' filters are prefetched together** | 8 | 13.5 | 14.3 | 0.0008 |
| That with a quarter of the budget, so that most of the run is past it | 8 | 13.5 | 19.2 | 0.07 |

**Wrong guess:** that one filter suffices, and a run of two minutes agreed. Each replacement made all of level 0 older for three minutes. A new key then had about four tests, each a
cache miss with 1% of false positives. The last row is the price past the budget, and too high an estimate of it, since those filters last less long than level 0.

Compaction is 1.5 µs of the third row, and 2.5 of the second: it begins after three minutes, when level 0 reaches its depth, and grows with the levels. Its profile is flat, in Pebble's merge and row writer. Nothing was changed there.

`quorate bench --scenario history --nodes 3 --partitions 8 --old-claims 0,8000000 --rate 3000 --duration 15s --payouts bulk --members 50000 --providers 10000`,
one run with the generator on the same four cores of a busy machine. Its checks passed.

| Old claims | Rows of a node | Closed loop | CPU a claim | Start of the cluster; of a killed node | Rebuild | p99 before; during |
|---|---|---|---|---|---|---|
| 0 | 69 MB | 26,607/s | 123 µs | 1.8; 0.7 s | 2.5 s | 26; 38 ms |
| 8 million | 2,487 MB | 26,307/s | 128 µs | 2.0; 0.8 s | 24 s | 34; 53 ms |

On a quiet 32-core machine, with `--partitions 16 --rate 17000 --duration 25s` and three nodes on 24 cores; one run, with one key filter:

| Old claims | Rows; on disk | Closed loop | CPU a claim | Start of the cluster; of a killed node | Rebuild | p99 during, over before |
|---|---|---|---|---|---|---|
| 0 | | 71,396/s | 197 µs | 2.0; 1.6 s | | 1.04 |
| 25 million | 8,246; 3,829 MB | 67,386/s | 227 µs | 2.4; 1.3 s | 23 s, 358 MB/s | 4.7 (91 ms) |

A later run, with 15 million claims, two generations and a trace of each second, did not repeat that p99. It had no spike, and no `fdatasync` above 4 ms, so the cause of the 91 ms is unknown.

| Rate of a sender | Rebuild | p99 before; during |
|---|---|---|
| The throttle's own (kept) | 13 s, 324 MB/s | 17; 27 ms |
| Fixed at 128 MiB/s | 30 s, 162 MB/s | 16; 21 ms |

Reading and writing a snapshot have [yielded their processors](engine-tuning.md) since then, which was not measured.

The page cache held all tables in these runs, and the copies began in the last level, so none has reads of the device or deep compactions.

## Less memory than state

A cgroup needs privileges, so `--page-cache-mib` drops random files of the benchmark's own nodes from the page cache. The scenario also backs up under load, deletes all data, restores it, and checks every answer on the restored cluster.
One run of `a503596e` on the quiet machine, as above but with `--page-cache-mib 2048 --duration 15s`. Its checks passed.

| Old claims | Rows; on disk; resident | Closed loop after a start | CPU a claim | Full backup | Rebuild | p99 during, over before | Killed node's start |
|---|---|---|---|---|---|---|---|
| 0 | | 65,682/s | 223 µs | | | | 1.2 s |
| 50 million | 14,925 MB; 8,598 MB; 1,540 MiB | 42,858/s | 385 µs | 85 s, 5,533 MB | 49 s, 303 MB/s | 2.26 (43 ms) | 2.8 s |

The restore took 151 s, including the roll-forward of all load since the backup, and the cluster served 13 s later. Its first 15 s had a p99 of 548 ms.

**That rate is 0.65 of the small state's, and misses the target of 0.8.** In a profile of the same period with 6 million claims, a fifth of the CPU time read rows from tables, and the apply loops waited for the device.
Background work was not the cause: the period followed a start, so each member's first claim missed the row cache. The scenario now also measures the rate after the backup, which has not been run at this size.

## Projection

Two measured sizes, each one run with three nodes on the quiet machine, and 20 billion claims with five replicas on 15 nodes: 6.7 billion on each. The last column is arithmetic, not a measurement.

| For one node | 25 million | 50 million, 2 GiB of page cache | 6.7 billion |
|---|---|---|---|
| Rows; on disk | 8.2; 3.8 GB | 14.9; 8.6 GB | 2.0 TB; 1.0 to 1.2 TB |
| Rebuild | 23 s | 49 s | 1.7 to 1.8 hours |
| Start after a kill | 1.3 s | 2.8 s | It reads no old rows, but opens 130 times the tables. Not projected. |
| Full backup at the default 100 MiB/s, of a fifth of its replicas | | 85 s for a third | 1.1 hours at that limit, 1.9 at the measured rate |
| Restore, if all of its time grew with the rows | | 151 s | At most 5.6 hours, against a target of 4 |
| Key filters, at 1.25 bytes a key (computed) | 0.09 GB | 0.19 GB | 25 GB |

- The first limit is the budget for the tables' metadata, which needs `cache_scale` 3.
- A new claim tests about three keys against two or three filters in their files. If the page cache lacks those 25 GB, each test is a read of the device, on the apply loop. That would fail first.
- A verification pass takes three days.
