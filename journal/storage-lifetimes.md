# Storing rows by their lifetime

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/storage-lifetimes.md` shows describe commit 9f5161b, which was reverted.

## Problem

Flushes and compactions took 44 to 78 µs a claim on five nodes, against a budget of 15. A full-size partition ran at 0.69 of
a small one's rate, and memory rose throughout the dedup scenario. The ledger was 43% of what Pebble ingested.

The machine had one to four runnable threads for each core, so bytes are the figures to trust. CPU times come from profiles
of runs side by side, with cgo, and compare only within a table. They are single runs unless several are given.

A counter in one node showed what reaches Pebble: for each operation a leaf of about 210 bytes and a dedup record of 185, and
for each claim 2.6 new rows of 88 and about one record row of 83. Most ledger entries and nearly all intents are deleted while
they are still dirty. `BenchmarkClaim` now has that shape, so it does not compare with [state-memory](state-memory.md).

## What does not matter

Eight groups, 5 million claims, with all sizes and intervals at a quarter, so that the tree is that of 20 million:

| Variant | Compacted bytes a claim | Compaction, µs | Flush, µs |
|---|---|---|---|
| Unchanged | 751 | 13.5 | 3.7 |
| No ledger at all | 739 | 13.5 | 3.3 |
| Level multiplier 4 | 712 | 12.8 | 3.9 |
| No multi-level compactions | 766 | 13.7 | 3.8 |
| Base level four times as large | 816 | 15.2 | 3.7 |
| Entity rows in a table of their own, and a span policy at each key class | 662 | 12.6 | 4.2 |
| That, with the ledger and the dedup records in tables of their own | 455, and 76 more still in level 0 | 11.3 | 5.0 |
| Level 0 compacted at a depth of 12, 16, 24 | 586, 541, 434 | 10.9, 10.0, 8.3 | 3.8 to 4.1 |
| Depth 16, compression only in the last level | 829 | 10.2 | 4.1 |
| Batches three times as large | 505 | 8.8 | 3.4 |

**Wrong guess:** that bytes cost CPU time. Keys do, about 0.6 µs for each rewrite. Leaves are few large values, and
are deleted before most compactions. So sequential files could save at most the difference between the first two rows,
about 0.4 µs on each replica, for a second format with its own crash atomicity, snapshots and migration. They were not built.
With 64 groups leaves live eight times as long; that bound was not measured.

Value separation from 100 bytes took 5.7 µs against 6.0 in a shorter run: the rows that are rewritten have 1 to 45 bytes.
Pebble also still [panics on a damaged blob file](storage-layout.md#state).

A table of their own for dedup records makes each overlap the last by a few late IDs. Level 0 then had 64 sublevels.

A key layout that separates record rows from claims was not tried. A claim adds 2.6 keys for each record that it rewrites, so in a
large state claims mostly drag other claims. Only tiered compaction avoids that, and Pebble has it only in level 0.

## One table at a time

What remains is how many claims one compaction of level 0 takes. Larger buffers should have helped a single partition, and
first seemed to. **Wrong measurement:** the starved compactions had fallen behind, which makes them efficient. The runs below wait for
compaction before each batch. One group, 3.1 million members, 8 million claims:

| Variant | Ingested bytes a claim | Compacted | Compaction, µs |
|---|---|---|---|
| Before: buffers of 64 MiB, depth 6 | 585 | 1,162 | 19.0 |
| Buffers of 128 MiB | 506 | 863 | 14.9 |
| That, and deleted values reused | 469 | 1,379 | 21.5 |
| That, at depth 12 | 469 | 1,162 | 18.2 |
| 64 MiB, values reused, tables split, depth 6 | 512 | 818 | 14.0 |
| ... base level 128 MiB instead of 256 | 512 | 745 | 11.7 |
| ... and depth 9 (kept) | 512 | 564, and 28 still in level 0 | 9.2 |
| ... and depth 12 | 512 | 508 | 8.1 |
| ... depth 9, buffers of 96 MiB (about 130 MB more memory) | 483 | 468 | 8.4 |

The third row had 68 compactions for 51 tables. Pebble stops adding sublevels to a compaction when one takes it past 100 MiB and
grows it by more than half, so it took tables of 70 MB one at a time, and rewrote the base level for each. A large batch is therefore split
where the entity type changes. Those boundaries are the same in every batch, so the parts are compacted independently. A module with a single
entity type gains only the first boundary.

With eight groups, depth 9 and the smaller base level took 783 compacted bytes to 643, and 11.8 µs to 9.7. Depth 12 gave 502, with 65 still
in level 0, and was not kept, because reads pay for it: a miss took 35 µs at depth 6 and 48 at 16. A dirty interval of 8 s gave 464. It was
not kept either: in a node's profile the scrub's pass over the dirty rows rose from 1.2 to 2.4 µs a claim, and it lengthens replay.

**The budget is missed.** Flush and compaction take 13 to 14 µs on each replica at 8 million claims, against 3. The flush alone takes 4:
a third in the kernel, a quarter for sorting, a quarter for building blocks. No stored format changed, so nothing migrates.

## Reads that miss

A miss takes 20 to 35 µs when misses are frequent, and over 100 when they are rare, since each table's reader, filter and index
are then cold in the processor's caches. An entry is executed when it is appended, so `PrefetchKeys` is the first moment at which a
follower knows its rows. A start at the request's arrival would help the leader alone, and was not built.

One group with 0.9 misses a claim, entries of 128 claims and a busy loop in place of the handler. µs a claim, three alternating runs:

| Read loops | Elapsed | CPU |
|---|---|---|
| None | 49.9, 49.5, 50.6 | 53, 52, 52 |
| One (kept) | 41.9, 42.6, 45.6 | 58, 59, 59 |
| Three | 46.9, 49.1, 49.6 | 67, 70, 68 |

With entries of 32 claims and no handler, neither gained. So the read loop helps only from 32 misses in an entry, which
means that the apply loop is behind. Blocks of 4 KiB did not make a miss cheaper.

## Memory

| Cause | Evidence | Change |
|---|---|---|
| Every row that was read from Pebble was cached, although retries, reversals and false positives read theirs once. The cache's 448 MiB take hours to fill that way. | The scenario's cache grew by 4 MiB a minute | A row is cached on its second miss. With the benchmark's 3% of old reads, 2.1 bytes a claim instead of 18.4, mostly providers. |
| Groups fill their filters together, and each kept the old one beside its replacement: up to 160 MiB outside the budget | By construction | One replacement at a time |
| At the budget, a filter was reloaded after each 25% of new keys, even if none was deleted | 8% of a node's profile in the scenario | A reload only if it leaves a quarter fewer keys in each block |

Deleted keys in the filters were not a cause: a reload already dropped them. The scenario was not run again at full size, so it is not
known whether these three are all of the rise.

## With or without cgo

| Run | cgo | No cgo |
|---|---|---|
| One node, 8 partitions, three pairs side by side: CPU µs a claim | 215, 551, 434 | 224, 559, 437 |
| The same runs: MiB resident | 742, 648, 607 | 742, 646, 600 |
| `BenchmarkClaim` with one miss a claim: CPU µs | 82 | 89 |

cgo is 1 to 4% faster, and 8% when the block cache turns over, since its blocks are then no garbage. The package stays without it: it is
static and cross-compiles. Published figures must come from that build, and `quorate bench` names the one that it measures.

## Counts afterwards

`CGO_ENABLED=0 go test ./internal/protocol/storage -run '^$' -cpu 6 -bench Claim -benchtime 3000000x`, for each claim. The load average was
above 100, so compaction lagged, which flatters its bytes. Less than one byte came from the memtable.

| Groups | Members, millions | Ingested bytes | Compacted bytes | Pebble reads | CPU µs, with reads and writes |
|---|---|---|---|---|---|
| 8 | 1 | 775 | 304 | 0.04 | 28 |
| 64 | 1 | 951 | 543 | 0.03 | 30 |
| 1 | 3.1 | 566 | 430 | 0.04 | 28 |
| 1 | 12 | 528 | 559 | 0.74 | 58 |

## The cost that grows with the state

Shares of one node's CPU profile at `676382d`, on a busy machine, where the profiler missed up to a third of the CPU time:

| State | Compaction | Pebble reads |
|---|---|---|
| One partition, 25,000 members, closed loop | 6% | 3% |
| 3.1 million members; early, halfway and late in 10 million operations | 16%, 15%, 6% | 12%, 13%, 16% |
| 8 partitions at 25,000/s, minutes 5 to 16 | 20% | 0.4% to 4% |

So a trial of a few seconds omits compaction, about 23 µs a claim on each replica. Snappy is 29% of it, and system calls 10%. [Later work](point-reads.md) lowered it.

The reads had a cause that could be removed. A member's row grows with its first claims, and moves within the cache. The space that it left counted against the budget, so the cache
evicted members while a fifth of it was garbage. Now it keeps unreferenced rows while an eighth of the budget is garbage. Three nodes side by side, each with 3.1 million members and 8 million operations:

| Read cache | Members read from Pebble | Cached rows at the end, millions | Pebble reads in the profile | Peak anonymous memory, MiB |
|---|---|---|---|---|
| 448 MiB | 837,819 | 2.64 | 12.5% | 1,413 |
| 448 MiB, compacted (`2edb965`) | 196,241 | 2.97 | 6.3% | 1,316 |
| 576 MiB, compacted (`ed7ff4f`, kept) | 43,286 | 3.20 | 2.3% | 1,325 |

Eviction stayed below 0.2% of the profile. 576 MiB without compaction was not run, nor were 31 million members, which took 1,781 MiB with the smaller cache.
Of a read that remains, reading and decompressing blocks is a sixth; the rest is the iterators, filters and indexes of each table.

The `state` scenario ran once on a quiet machine with the middle variant, and was stopped during its checks. Large against small: 22,786 / 32,267, 16,433 / 22,925 and 25,075 / 22,973 operations a second,
at 256 / 159, 318 / 215 and 200 / 216 µs. **The median of 0.72 misses the target of 0.85.** It was not repeated with the larger cache.
