# The cost of calls and of loaded fees

> Not in the product. This entry describes commit 9f5161b, which was reverted. A bug fix that was ported from it has its own entry.

## Problem

The claims example as three modules took 1.35 to 1.42 times the linked module's apply time, against a limit of 1.3. With 20,000 loaded fees
the linked module took 7 to 12% longer than with compiled ones, although it must be no slower than at `676382d`, before reference tables.

## Method

As in the [second pass](command-cost.md#second-pass), one follower replayed recorded entries in 400 turns, each with another variant: a temporary
switch in the host, or another build of the modules. Over several rounds each variant got every turn. A figure is the trimmed mean difference in
CPU time between adjacent turns, and its range is over two to six processes. A switch without code measured up to 1%, once 1.9%. The 32-core machine had
a load average of 15 to 75. Changes to what the store keeps cannot be switched, so two or three processes took turns instead, 50 times for 100,000 claims.
Neither harness was committed.

Separate followers in one process were tried first, and could not resolve 3%: each flushes at other moments.

## Changes

The change in a claim's CPU time from each change by itself, in percent, with 8 partitions.

| Kept | Linked | Three modules | Linked, with fees |
|---|---|---|---|
| The host decodes the request before it enters the guest, and an empty result needs no host call | -1.5 (-1.6 to -1.4) | -3.6 (-3.9 to -3.3) | |
| A call hashes no seed, allocates no result and clears fewer captures | | -1.3 (-2.0 to -0.4) | |
| The guest's allocator is one offset, and its entry is shorter | -0.8 (-1.2 to -0.5) | -0.9 (-0.9 to -0.7) | |
| Validation accepts 64-bit integers and short ASCII strings directly | -1.2 | -1.9 (-2.1 to -1.6) | |
| Results and payloads are checked by that validator first | -0.9 (-1.2 to -0.6) | -1.1 (-1.7 to -0.5) | |
| The store hashes a batch of keys first, and prefetches each table in its own loop | -0.7 (-1.0 to -0.2) | -1.8 (-2.5 to -0.8) | |
| Records have their own index in the read cache | -2.3 (-2.7 to -2.0); 64 partitions -1.7 | | |
| A committed write buffer answers reads until the next has an eighth of its size | | | -1.7 (-3.2 to -0.9) |
| `GetMany` reads a claim's fees in one host call, and a code with a fee is not validated again | About +1 | | About -1.3 with 30 rows |
| A batch's keys go straight to the index | | | -0.5 (-0.7 to -0.2) |
| A change derives the next index from the last, instead of scanning the store on each partition | | | -2.6 of 100,000 claims, by the profile |

The `GetMany` figure with fees is a difference: -2.0 together with the shorter entry. It also replaces the prefetch that guessed keys from the
request's lists. Without any prefetch, 20,000 rows cost 5% more. Without a loaded table, it costs the guest two more loops and 480 bytes of stack.

The prepared input and the batch add no import, so a module still deploys beside nodes of the first release. Checked once: under protocol 1, claims of 1, 5, 17
and 999 lines left the same fuel, result and guest memory in that release's sandbox and in this one, for that release's module and for the new one.

The index for records is the one structural cut in the store. A claim's dedup record, its two claim rows, its effect key and its intent are new keys that the cache
never admits, yet each looked into an index that the members fill. The other index is nearly empty, so it stays in the processor's cache. Skipping the
cache when the filter excludes a key would gain the same, but that [once gave a wrong answer](host-cost.md#a-speed-change-that-gave-a-wrong-answer).

| Built and dropped | Linked | Three modules | Note |
|---|---|---|---|
| Huge pages for guest memory | -0.1 | +0.4 | |
| The reset skips zero cards 128 at a time | +0.6 | -0.1 | The scan of 8 KB is 1.3% of the linked claim, and apparently waits for memory. |
| The cards of the last run are prefetched before the next | +2.4 | +2.3 | |
| Short strings and unsigned integers are encoded without a call | -0.3 | -1.0 (-2.0 to -0.2) | A second place that charges fuel. |
| The merge prefetches table by table, or 64 rows at a time | 0.0 to +0.4 | -0.4 to -0.6 | |
| A reference index with buckets at a fixed stride, so that offsets and rows are prefetched together | -0.4, fees | | 50% more memory. |
| No prefetch in an overlay layer; none for a record's read; intents prefetched with their values | -0.3; -0.7; -0.4, fees | | All within the spread. |
| Upper bound: globals are not restored | -0.1 | -1.4 | Restoring them in Wasm would change the rewriter's output. |
| Upper bound: a call's request is not validated | | -1.2 | Before the faster validator. A guest defines its own layouts, so the check is needed. |
| Upper bound: the result's list is not allocated | -1.3, fees | -1.7 | It needs a package variable in the example, which native tests would share. |

## Wrong guesses

- That the host call for each line was most of the fees' cost. With 20,000 rows, over a third of it was building the index, once on each partition.
- That removing five of the eight added host calls would nearly close the gap of the three modules. It closed about a tenth. The gap is spread thinly: at one
  point 24% guest code, 13% resets, 10% the codec, 5% validation and 5% declarations. Small guest functions take 100 ns, mostly in their first loads and stores.
- One result buffer for all calls of a run. A callee that calls again after `finish` would have had its result overwritten, depending on the buffer's
  capacity, which differs between replicas. Found by reading, before it was committed. Each frame has its own.

## Result

Commit `c438c75` on a 2-core VM that ran nothing else. Its speed still varied: one binary of the starting commit took 24 to 49 µs for a linked claim.

| Measure | Three runs |
|---|---|
| Three modules over the linked one, 8 partitions | 1.297, 1.272, 1.228 |
| The same with `-benchtime 4x` | 1.245, 1.239, 1.266; the starting commit in between: 1.254, 1.310 |
| 64 partitions | 1.221, 1.246, 1.213 |
| µs with 20,000 loaded fees, against `676382d` with compiled fees, in alternating turns | 38.5 against 40.6; 35.6 against 37.8; 34.3 against 36.0 |
| `BenchmarkApply`, µs with 8 partitions; with 64 | 35, 36, 39; 48, 47, 50 |

This machine never reproduced 1.35 to 1.42: the starting commit had 1.22 to 1.31 in ten runs. So most of the difference from that range is the machine.
The mean fell only from 1.28 to 1.26, since every general gain also shortens the linked module. Where the store's cache misses cost less, the ratio can still exceed 1.3. The comparison with `676382d` includes all other changes
to the apply loop since then.

## What remains

No row was removed: a claim makes as many reads and writes as before. The budget of 20 µs is still missed.
