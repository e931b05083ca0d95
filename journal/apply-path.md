# The apply path, in place

## Problem

Over five nodes, a claim cost 13 µs to decode and plan, 16 in the workspace, 17 in other apply code and 27 in cross-partition work. With 64 partitions
those stages took 106. A prototype without most of core's rules needed 17 in all, and the target was 25. A claim made 6.6 allocations on each replica,
nearly all for the 8% that cross partitions, and a run returned through ten stack frames.

**The target is missed in a cluster.** In process, with entries of 50 commands, the four stages now take 23 µs, of which 2 are the encoding of leaves.
With entries of 2 they take about 52. Clusters have small entries and cold caches: with 4 partitions at 3,000/s on three busy cores they took 64 µs, beside 49 of guest code.

## Method

`BenchmarkApplyColdEntries` runs the standard workload with the real sandbox and store, and evicts the core's caches before each entry. The stages
below come from `perf` samples of it, times five replicas. The machine did other work, so guest code, which did not change, is the reference.
It prints an output digest. `TestOrdinaryCommandAllocatesNothing` keeps the count of allocations.

## The rewrite

- Package `inplace` reads entries, channel messages and holds into reused memory.
- A handler's declarations are compiled into templates that expand straight into store keys, which the prefetch, the workspace and an attempt's hints share.
  Validation is one loop over compact fields.
- The workspace resets only what a run uses, passes entities by pointer, and keeps the result and the idempotency keys in its own buffers.
- An attempt is encoded once. Its hold is those bytes without the rows, and the hold in memory aliases them. Cursors change in place.
- A filter of IDs spares a new command two map look-ups. Throttles, waiters, speculation and candidates each cost one comparison until they apply.

No stored byte changed, so it needs no protocol rule. The digests of the benchmark were equal before and after.

| One profile each, µs a claim | 50 commands: before | After | 2 commands: before | After |
|---|---|---|---|---|
| Decode, plan | 8.4 | 5.4 | 13.4 | 10.3 |
| Workspace, with the checksums of its reads | 11.3 | 8.4 | 13.2 | 11.1 |
| Other apply, with the checksums of its writes | 11.7 | 9.3 | 21.0 | 18.8 |
| Cross-partition | 11.7 | 8.2 | 19.2 | 17.6 |
| Guest code | 22.9 | 21.0 | 27.2 | 28.6 |
| Allocations on one replica, the store's included | 6.6 | 0.9 | 8.7 | 2.7 |

| Whole result, before and after | Before | After |
|---|---|---|
| Quiet cluster, 8 partitions at 20,000/s, µs a claim | 400, 345, 341 | 383, 328, 332 |
| Quiet cluster, 64 partitions at 10,000/s | 737, 656, 647 | 716, 632, 646 |
| The transfers example in process, 8 partitions, random payees, µs a transfer on one replica | 132, 127, 126 | 109, 116, 104 |
| Claims of 999 lines in a busy cluster, one profile each: decode and plan (guest code) | 363 (958) | 228 (964) |

## Later changes

| Change | Result |
|---|---|
| The queue for a full route of [hot-provider](hot-provider.md), ported again | Quiet machine, 45,000/s offered to one provider, side by side: 16,078, 17,190 and 16,554 receipts a second at 512, 482 and 514 µs without it, and 16,355, 18,884 and 16,884 at 471, 427 and 461 µs with it. Three busy cores showed no difference: 8,627, 10,045 and 12,476 against 10,574, 9,264 and 11,590. |
| Positions merge in place | 2.3 to 1.9 µs for a token of 64 partitions |
| A command derives no seed once leaves are keyed | One SHA-256 call less; not timed |

## What failed, or was not built

| Option | Result |
|---|---|
| A flat format for entries and messages | Not built. Reading the Protocol Buffers of an entry in place takes 0.8 µs a claim with 50 commands, including the first touch of its bytes, which any format has. That bounds the gain, and every reader of the archive would need two formats. |
| Phases within an entry: run all handlers, then hash all leaves | Not built. Omitting the leaves of every other entry made its runs 1.4, 1.5 and 1.9% faster, which bounds the gain. |
| Writes as one byte sequence instead of reused `Row` objects | Not built. Those allocate nothing, and `writeKey` takes 0.4 µs in all. |
| A fixed layout for the metadata's frequent fields | Not built. Encoding the metadata and the outboxes is 3 of 870 µs with 20 partitions at 3,100/s. Its rare fields have many writers, and one missed change would be lost at a restart. |
| Prefetch the metadata, outbox and channel records at the start of an entry; or the entry's bytes; or the keys of a run's writes | Variants drawn at random for each entry, six runs: none gained more than 1% on average. Removing the prefetch of the machine's state cost 3%, and that of the declared rows 4%. |
| Convert the varints of a token eight bytes at a time | 2.05 µs against 1.9 without it. Each length still depends on the last. |
| `MADV_COLLAPSE` of the executable's code and constants (`53116e6a`, removed) | On a busy machine, with 4 partitions at 3,000/s: 754 and 771 µs a claim without, 732 and 714 with. On a quiet one, 8 partitions went from 319, 325 and 312 to 313, 326 and 309, and 64 from 637, 656 and 615 to 627, 656 and 613. |
| A busy leader logs a bare acknowledgement after 4 s instead of 0.5 s, and sends one with the next frame (`d2b335a7`, removed) | Quiet machine, 64 partitions: 645, 648 and 589 µs against 627, 656 and 613. Such an acknowledgement already joins the entry of a command. |

## Wrong guesses

- That allocation and copying were the cost. Removing nearly all of both took a quarter off these stages. In a cluster's profile each function costs 0.3 to 1 µs
  whatever it does, presumably one or two misses on its code and data, and the largest has 2.2.
- That a gain on a busy machine holds on a quiet one, or the reverse: see the huge pages and the route's queue.
- That the 27 µs were all cross-partition work. The profile's pattern also matched the router's `attemptLocally`, which admits every request: 6 of 33 µs in a later run.

## What remains

With evicted caches, a claim in an entry of 2 costs one replica 42 µs, and in an entry of 50 it costs 21. Two fifths of the difference are in the store and a third in these stages.
Larger entries, or fewer partitions on a node, would remove more than any further change to one function.
