# The cost of a command with many partitions

## Problem

With 64 partitions on a node an entry holds about three items. A profile at 25,000 claims/s gave the apply loop 49 µs a
claim on each replica, against a budget of 20, and no function had a tenth of that. Lookups in small maps
took as long as SHA-256. So the cost was cache misses: each partition had its own copy of the manifest and of every
buffer, and had not touched them since its last entry.

## Method

`go test ./internal/bench -run '^$' -bench 'Apply$' -benchtime 1x` records the entries of 100,000 claims with their
payout results, and replays them as a follower does. It prints the thread's CPU time and the counts for each claim.
One binary for each commit ran side by side, four times, on a 32-core VM with a load average of 45 to 75. The counts
repeat exactly, and the bytes within 10%. Most single steps in time are smaller than the spread.

No change alters a result or a format. The benchmark's audit root was the same before and after, and the simulator's
digests of 12 seeds were the same before and after the last three rows.

## Changes

64 partitions, for each claim on one replica. Each row adds to the row above.

| Change | Commit | CPU, µs | Allocations | Bytes |
|---|---|---|---|---|
| Before | `073db28` | 68, 70, 73, 75 | 29 | 3,618 |
| Partitions share the compiled manifest | `14bb314` | 59, 65, 68, 76 | 29 | 3,668 |
| The audit frontier is an array of hashes | `851212f` | 63, 65, 67, 71 | 24 | 3,579 |
| Overlay layers are shared, and [results are read together](payout-results.md) | parent of `d5028fa` | 58, 61, 62, 69 | 15 | 2,613 |
| Session positions merge in place | `d5028fa` | 57, 59, 59, 66 | 15 | 2,307 |
| Entries borrow one working memory, in which keys are built | `a3825e4` | 55, 57, 58, 62 | 11 | 2,076 |
| Attempts reuse their reads, shares and messages; the active version is cached | `4725b64` | 54, 54, 55, 56 | 8 | 1,868 |

The shared layers alone took 66, 67 and 71 µs against 68, 69 and 74, and save no allocation. With channel batches decoded into
reused items, and effect results too, a claim took 7 allocations and about 1,550 bytes. With 8 partitions, one
pair of runs gave 46 µs and 24 allocations before, and 38 µs and 6 after.

A claim still takes 6.7 reads and 10.8 writes of 1,675 bytes in all. About 1,000 of the allocated bytes are the store's
write buffer and cache, which grow during so short a run, and 270 are the copies that its reads return.

Each table that Pebble wrote also allocated a buffer of 256 KiB, 5% of a node's garbage. They are now reused. That gain was not measured again.

## What was not built

The first two were measured by leaving the data out altogether, which bounds the gain. Unchanged code took 51, 54 and 54 µs.

| Option | Upper bound | Why not |
|---|---|---|
| Dedup records without the root and the code hash | 67 bytes written; 48, 53 and 54 µs | The root needs a row for each entry instead, and an entry has 2.6 commands. The repeated code hash compresses. |
| Channel batches without session positions | 74 bytes written; 48, 53 and 54 µs | Differences would need a base that both ends keep, and most positions change between two batches. |
| A hot row stays decoded across an entry | Decoding is 3% of the apply loop | The row is decoded into guest memory, which is reset after each run. The overlay already merges an entry's writes to one row. |
| Reads without a copy for handlers | Under 270 bytes | It needs a second read method, with a shorter lifetime, in every store. |
| A provider's claim row without the IDs that its key repeats | Not measured | After a rollback, the module's earlier version would list those claims without IDs. |

## Wrong guesses

- Allocation was the cost. It was 8% of the apply loop, so most of the gain in time must come from warmer memory.
- Huge pages for the benchmark's heap took it from 68 to 57 µs, which looked like a new gain. Nodes
  [already use them](state-memory.md#huge-pages), so the benchmark overstates a node's cache misses.

## What remains

The budget of 20 µs is missed. In the benchmark, handlers with their host calls and reads take about 37%, merging an entry's
writes into the store 19%, audit leaves 7%, planning 7% and channel batches 8%. The store's share is cache misses: a new key
touches the filter, the cache's index and the write buffer's table, each on its own page.

On a node with 64 partitions at 10,000 claims/s, 6.8 KB were allocated for each claim, about a tenth of it by the apply loop. Encoding each
entry once for every follower, the archive's segments, table writing and the write buffer's growth each allocated 7 to 15%.
