# One table of rows, with an undo log

## Problem

A write went into its entry's overlay layer, and at the commit into the read cache, the key filter and the dirty buffer. In a profile of five nodes, store access took 58 µs a claim, reads from Pebble 17,
flushes 18 and the scrub 7. Nothing was cold in that run: a claim's rows left memory with their batch, every 4 s, and its payout's callback read them back 2 s later.

Unless a table says otherwise, figures are from profiles on four cores of a busy machine, with 2 partitions at 5,000/s, in µs a claim over five nodes. They drift by 10 to 50%, and the guest's code is the reference.

## Options

| Question | Option | Verdict |
|---|---|---|
| Uncommitted writes | A layer for each entry | Replaced. It copies and hashes each write twice, and each read probes every layer. |
| | **In place, with an undo log** | A commit visits no row. A committed read follows the row's sequence number into the log. |
| Range deletions, which had ruled undo records out | Delete each row | Needs an ordered index of the clean rows too. |
| | **A range with a sequence number** | Constant time, and a rollback removes it. After its checkpoint, the older rows of its class count as stale. |
| The checkpoint's view | Copy the dirty rows on the apply loop | An estimated 10 to 25 ms for 64 MiB. Not built. |
| | **Freeze them, and move a row that is written meanwhile** | Nothing is visited. The uncommitted entries are undone before the freeze and redone after it, so the checkpoint never reads an undo log. |
| Write-once rows | A second table, dropped at each checkpoint | Two probes for those that are hot after all, and the callback misses again. |
| | **One index over two queues of chunks** | Records are evicted by CLOCK, and the others in order of arrival. |
| Memory | A mapped region, as in the prototype of the engine | A simulated process that is killed would leak it. |
| | **Chunks on the Go heap, named by numbers** | The collector traces one pointer for 64 KiB. |
| The key filter | Add a key when it is written | Messages, holds and hot records fill it for nothing. |
| | **Add it when its row is evicted** | A reload also no longer has to follow a freeze. |

`Get` still copies its value, about 550 bytes a claim, because `kv.Store` promises that it stays valid. Nothing else allocates for an ordinary read or write.

## Gains

| Build | Guest code | Store access | Pebble reads | Flush | Scrub and signing |
|---|---|---|---|---|---|
| Before | 38.5 | 58.0 | 16.7 | 18.4 | 6.8 |
| The table alone, with checkpoints every 10 s instead of 4 | 38.1 | 38.0 | 0.1 | 13.7 | 3.3 |
| With the segment store | 31.9 | 29.7 | 0 | 6.9 | 2.1 |
| Later, with other changes | 33.6; 34.2 | 39.2; 36.3 | 0 | | |
| A blind write and a prefetch no longer wait for the filter | 32.4 | 31.2 | 0 | 7.5 | 2.0 |

On a quiet machine, three runs of 15 s, the table and a cheaper expiry of dedup records together took a claim from 383, 328 and 332 µs to 326, 303 and 305 with 8 partitions,
and from 716, 632 and 646 to 656, 599 and 604 with 64. The longer interval was not measured by itself. It lengthens the replay after a crash from 2 s of log on average to 5.

Of the 31 µs, 11 are cache misses in the index, the rows and the filter. Two keys of a claim are not declared, so nothing can prefetch them: the provider's claim row and the effect key.
Checksums take 5, hashing keys 2, and the segment store about 4. With 16 partitions at 2,500/s the stage took 57, at twice the guest's time.

**Runs of 15 s omit compaction.** One node on two cores at 26,000/s, scaled to five nodes:

| Seconds | Store access, with eviction | Flush and filter reloads | Compaction |
|---|---|---|---|
| About 5 to 20 | 37 | 8 | 0.4 |
| 35 to 80 | 41 | 12 | 4 |
| 80 to 140 | 40 | 7 | 20 |

So the budget of 40 µs for all of storage is missed slightly in a short run, and by 30 or more once compaction runs.

## A large state

`BenchmarkClaim`, with [`pointread` and the splits](point-reads.md), took 13 µs of one replica's CPU for a claim with 8 groups and 1 million members, and 24 with one group and 12 million, where each claim reads Pebble once.
Those runs had 6 and 5 million claims at 60,000/s, with a third of the interval. The [earlier figures](storage-lifetimes.md#counts-afterwards) were 28 and 58, on another day and without the segment store.

One group at an eighth of every size, with 625,000 members and 7 million claims, waiting for compaction before each batch. CPU time is that of the whole benchmark, in µs; four ran side by side.

| Depth of level 0 | Base level, MiB | Compacted bytes a claim | CPU | A cold scan of one member | A cold point read |
|---|---|---|---|---|---|
| 9 | 128 | 463; 455; 479 | 14.8; 12.4; 12.6 | 252; 255 | 49; 46 |
| 18 | 128 | 367 | 13.0 | | |
| **18** | **256** | 340; 342; 337 | 12.9; 11.3; 11.3 | 366; 345 | 52; 45 |
| 18 | 512 | 375 | 14.1 | | |
| 18, no multi-level compactions | 256 | 352 | 12.6 | | |
| 27 | 256 | 291 | 12.1 | | |
| 9, checkpoints twice as large | 256 | 323, with a tenth still in level 0 | 11.9 | | |

The trade-off is real: depth 18 loses once more than about 1% of the commands scan rows on disk. Claims rarely do. Larger checkpoints gain as much without that cost, but double the replay after a crash.

One node with 8 partitions at 20,000/s, on four cores with its generator:

| Run | Anonymous memory under load, MiB | p99 of each minute, ms |
|---|---|---|
| 8 million members, 7 million claims; the first version | 1,646 to 1,741 | 74, 2,063, 1,249, 33, 41, 34 |
| 6 million members, 5 million claims; eviction in bounded steps | 1,511 to 1,592 | 25, 103, 24, 37 |
| 6 million members, 6 million claims; depth 18 | 1,599 to 1,657 | 42, 50, 31, 37, 40 |

The last two took 79 and 80 µs a claim on that node, in one run each, with other changes between them. So the gain of the depth has been shown only in the benchmark.

## What failed

- **The first version evicted all expired chunks at each checkpoint.** A kept chunk advances the clock that expires the next one, so that could move every hot row in one task. I found it by reading, while the first run above was under way.
  It is the likely cause of that run's slow minutes, which were not profiled.
- Rows of half a chunk exceeded the budget, because the free ends of chunks did not count.
- **Ordering dirty rows for scans.** The first window grew at every scan outside it, so a few list queries would have ordered every new row. Now only 64 scans between two checkpoints do.
  A first window of 64 rows instead of 256 took the scrub with 16 partitions from 14 µs to 10, in one run each.
- **Pacing the checkpoint's writer** was not kept. One node on two cores at 28,000/s, p99 in ms: unchanged 111, 71, 89; yielding every 200 µs 75, 86, 56; sleeping three times its work 60, 71, 61.
  Without any checkpoint it was 74, 81 and 79, so these differences are noise, and checkpoints are not what makes that tail.
- A [hash of the state in every write](confirmed-checkpoints.md#the-hash).

## Tests

`TestTableMatchesModel` checks both views of two tables that share a budget, with a filter that has no false positives. It caught 13 of 14 planted bugs. The other only repeated a read of Pebble, and has its own test now.
`TestManyKeysMatchModel` adds snapshots under uncommitted entries, and power loss.
