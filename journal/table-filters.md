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

`quorate bench --scenario history --nodes 3 --partitions 8 --old-claims 0,8000000 --rate 3000 --duration 15s --payouts bulk --members 50000 --providers 10000`,
one run with the generator on the same four cores of a busy machine. Its checks passed.

| Old claims | Rows of a node | Closed loop | CPU a claim | Start of the cluster; of a killed node | Rebuild | p99 before; during |
|---|---|---|---|---|---|---|
| 0 | 69 MB | 26,607/s | 123 µs | 1.8; 0.7 s | 2.5 s | 26; 38 ms |
| 8 million | 2,487 MB | 26,307/s | 128 µs | 2.0; 0.8 s | 24 s | 34; 53 ms |
