# A large state on five machines

## Problem

Short trials on five 8-core machines served 25,000 commands/s with 64 partitions, and 70,000/s at saturation. With 5 million members, `224ac84`
fell from 35,000 to 26,000/s within ten minutes. Restarted on the resulting 21 million claims, less than two days of Nivara's, it served only 20,000/s.
Pebble's `Get` was 43% of a node's CPU time, and a fifth of that looked for dedup records that did not exist.

The key filters should answer those reads. Their budget of 160 MiB was spent in order of arrival, and each filter took room for twice its keys.
So past 40 million keys, the groups that opened last got the minimum of 512 KiB. In a running node the hot group, which grows fastest, found
the budget spent by the 63 others. Tests of a large state had used one partition, which gets the whole budget.

## Options

| Option | Verdict |
|---|---|
| A larger budget | Moves the collapse by days. |
| No dedup keys in the filter, since new IDs sort after the stored ones | Saves about a quarter of the keys. Delayed and retried IDs would reach Pebble, so overload would make it slower. Not built. |
| **Shares in proportion to each group's keys** | Every group has the same rate of false positives, which rises gradually. |

A rebuilt node receives its groups one by one, so the first ones get too much. A Bloom filter can be halved without its keys, by the
union of adjacent blocks, and one with more than 4/3 of its share now is.

## Measurements

Five 8-core virtual machines, TLS, 64 partitions, bulk payouts, 25,000/s offered. One run each, on the same growing data, after a restart of all
nodes. Each run enrolled 5 million new members and passed its checks. Latencies are ranges over intervals of 10 s, in ms.

| Build | Claims stored before, millions | Receipts/s | p50 | p99 single | p99 cross | One node: cores, GiB |
|---|---|---|---|---|---|---|
| `224ac84` | 20 | 20,185 | 232–30,081 | 12,132–164,495 | 11,125–165,020 | 5.9 |
| That, with proportional shares | 24 | 25,019 | 23–35 | 98–222 | 185–371 | 5.4, 1.6 |
| `e439e17`, with `cache_scale` 4 | 28 | 25,007 | 17–21 | 40–76 | 88–164 | 3.9, 3.2 |

In the second row, `Get` still took 27% of the CPU time, now for members' rows: 5 million do not fit the read cache. The machines have 32 GiB, and
no setting could use it. `cache_scale` does. Its default stays 1, which keeps a node within 2 GiB. The third row also has other changes
to the apply loops, so only the fall of row reads from 30% to 5% of the profile is the setting's own gain.

## What remains

- A read that reaches Pebble opens an iterator on each sublevel of level 0. Compaction is 18% of the third row.
- The filters saturate in the end at any size: 2 bytes a key, and 2.6 permanent keys a claim.

The first run had a wrong `lookup_url`, so every look-up got status 404. About 13,000 intents went to review, and its check failed for those alone.

## A node dies and is rebuilt: not met

Two runs of ten minutes at 25,000/s with `cache_scale` 4. One node was killed, and returned with an empty disk a minute later.

| Build | Claims before, millions | p99 of a minute: normal; node dead | During the rebuild | The rebuild |
|---|---|---|---|---|
| `8082097` | 30 | 54 to 71 ms; 105 ms | Up to 112 s, with gaps of 19 s. The checks passed. | 59 of 64 partitions after 10 minutes |
| `503f691` | 45 | 56 to 68 ms; 80 ms | 0.3 to 1.4 s for six minutes. Then two nodes' disks were full. The checks had not finished five minutes later, when the machines were released. | 1 of 64 after 5 minutes, 3 after 9 |

In the first run, a stall made every payout need a look-up, which is a single call. Each opened a connection, up to the configured `max_concurrency` of 20,000.
The nodes ran out of ports and the stub out of descriptors, and the nodes stalled again. A cluster of 300 machines was starting at that time, which may have caused the first stall.
`503f691` grows the pool by at most 32 connections at once; it does not bound the redials of failed ones ([promise-check.md](promise-check.md)). The second run logged 4 opened breakers, where one node alone had logged 362.

The second run's rebuild is **not traced**. Three things to examine first:

- An upload starts again when its leader changes, and the overloaded nodes declined leadership hundreds of times.
- An upload without an acknowledged chunk for 2 s no longer counts against the limit of one for each node, so many may have run at once.
- Each open snapshot keeps compaction from freeing space. The disks had 10 GB free at the start, of which new claims explain about 4.

So the smallest cluster that survives a rebuild at the peak is not known. It is larger than five of these machines with 64 partitions.
