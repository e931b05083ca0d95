# The cost of a command with many partitions

## Problem

With 64 partitions on a node an entry holds about three items. A profile at 25,000 claims/s gave the apply loop 49 µs a
claim on each replica, against a budget of 20, and no function had a tenth of that. Lookups in small maps
took as long as SHA-256. So the cost was cache misses: each partition had its own copy of the manifest and of every
buffer, and had not touched them since its last entry.

## Method

`go test ./internal/verify/bench -run '^$' -bench 'Apply$' -benchtime 1x` records the entries of 100,000 claims with their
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

## Second pass

Calls, reference tables and the change feed had just been added to this path.

### Method

Two processes of one binary differed by up to 13%, even when they took turns on one core, and the VM has no performance
counters. So each change got a temporary switch, and **one** follower replayed the recorded entries in 1,250 turns, each with
random switches. A switch's gain is its regression coefficient on the logarithm of a turn's CPU time. A switch without
any code measured 0.0% (-0.3 to +0.5). The heap had huge pages, the collector was off, and the load average was 35 to 100. Both variants
share the caches, so the method can miss a gain from a smaller working set. The switches and their harness were not committed.

With each kept change, every partition ended with the same output digest, and so did 30 seeds of the simulator.

### Did the new features cost anything?

Not measurably, until a fee table is loaded. The claims module against that of `676382d`, switched in one follower: -0.1% (-1.0 to +0.5).
The runtime could be compared only between processes: 0.999, 0.996 and 0.951 of the time of `676382d`, on the same entries and module.

### Changes

The change in CPU time by itself, in percent: the mean and the range of four to seven runs. "Fees" marks a loaded table of 20,000 rows.

| Kept | 8 partitions | 64 partitions |
|---|---|---|
| The digester pads its own buffer | -1.3 (-2.8 to -0.3), fees | -1.4 (-2.2 to +0.2) |
| A partition's state is prefetched at the start of an entry | -0.1 (-1.0 to +0.5) | -1.1 (-1.7 to -0.4) |
| One CRC call for a write, in the shared working memory | -0.3 (-1.2 to +0.4), fees | -0.8 (-1.6 to 0.0) |
| A manifest's names are searched without hashing | -0.7 (-1.3 to -0.2) | -0.7 (-1.6 to +0.2) |
| Channels are in a slice instead of a map | -0.3 (-0.8 to +0.4) | -0.7 (-1.5 to -0.1) |
| A reference index stores its rows by bucket | -0.8 (-1.4 to +0.4), fees | |
| A reference read skips declarations and buffered writes | -0.5 (-1.0 to -0.1), fees | |
| **All of the above** | -2.3 (-2.5 to -1.9); with fees -3.8 (-4.7 to -3.4) | -4.2 (-4.6 to -3.7) |
| Then: the strings in a request's lists are prefetched as reference keys | -2.3 (-2.6 to -2.0), fees | |

The last row cost 2.6% when it prefetched the wrong rows, so only a handler that has read a reference table gets it. A prototype that knew a claim's
field numbers gained about 4.8%. A leaner parser did not recover that difference, and its cause is unknown.

| Built and dropped | 8 partitions | 64 partitions | Note |
|---|---|---|---|
| The last written record stays decoded | +0.5 (-1.0 to +1.4), fees | +0.1 (-0.9 to +0.6) | The codec kept the struct, compared the stored bytes, copied it and relocated its strings. Decoding all rows is only 0.9%. |
| The same for 256 records | +3.0 (+2.0 to +4.0), fees | +3.0 (+2.6 to +3.6) | Every write of a record pays for the copies. |
| A fast path for the check of results and payloads | -0.8 (-1.7 to -0.2), fees | -0.8 (-1.4 to +0.2) | A second implementation of a rule that decides outcomes. No check at all would save 1.2 to 1.6%. |
| Leaves and nodes through a digester of the tree | +0.1, fees | -0.1 | |
| The claims module compares dates without package `time` | -0.6 (-1.0 to -0.2) | | Too little for a calendar formula in an example. |
| Short strings are encoded without a call | 0.0 | -0.5 (-0.7 to 0.0) | A second place that charges fuel. |
| Outcomes are decoded into reused memory | -0.1 | 0.0 | |
| The entry's bytes are prefetched | 0.0, fees | -0.5 (-1.5 to +0.2) | |
| Each batch's channel is prefetched | +0.2 | +0.1 | |
| Huge pages for the binary's code | | +2.2 (+1.7 to +3.4) | Remapping before each turn may have biased it. |
| Upper bound: the reset skips 60% of the card table | -0.2, fees | -0.3 | Wrong guess: that the scan evicts much of the first-level cache. |
| Upper bound: no map of an entry's dedup records | -0.8 | -0.5 | |

### Against the budget

The budget of 20 µs is still missed: `BenchmarkApply` took 32, 37 and 37 µs with 8 partitions, and 42, 43 and 44 µs with 64. Those figures
depend more on the machine's load than on these changes. Reads, writes and allocations are unchanged. A fee table still costs 4 to 6% with
30 rows, which is one host call for each line, and 7 to 11% with 20,000.

The apply loop before these changes, with 64 partitions (`perf record -e cpu-clock`, 70,000 samples):

| Stage | Share |
|---|---|
| Host calls, of which 7 points are reads of the store and 4.5 the codec | 19% |
| Writes: checksum, the entry's layer, and its merge into the store | 18% |
| Guest code, in which no function has a tenth | 14% |
| Decoding and planning | 10% |
| Cross-partition attempts and channels, without their runs, leaves and writes | 9% |
| Entering and resetting the guest, and checking its result | 8% |
| Leaves | 7% |
| Payout results, without their runs, leaves and writes | 4.5% |
| Dedup, outbox and the end of an entry | 8% |

Most stages are bound by cache misses. The largest single item is the store: its reads, writes and prefetches are about 30%. About 3% of the
callbacks read their claim from Pebble, presumably because it was flushed before the result arrived; such reads are 2 to 5% of the time.

The digester's own padding (`20fb166`) was removed again, so the second pass's total gain is about 1.3 points smaller. It read each digest
from the marshalled state of `crypto/sha256`, whose layout is not documented. Half a percent of a node's CPU time does not justify that in the audit path.
