# The cost of a claim outside the guest

## Problem

The baseline spent 694 µs of CPU on a claim, against 490 µs for PostgreSQL and a target of 163 µs. At 1,000 claims/s it
used 5.5 cores, so the first guess was that log entries cost everything and commands almost nothing.

## What the profile showed

That guess was wrong near saturation. With one entry in flight instead of three, and 512 items in an entry, CPU a claim
hardly moved (682 against 685 µs at 12,000/s on 8 cores, one run each, busy machine). A CPU profile of all five nodes
at 10,000/s had 33.7 s of samples:

| Stage | Share |
|---|---|
| Guest code | 16% |
| Pebble reads, mostly the first read of each member | 13% |
| Memtable insertion, flush and compaction | 17% |
| System calls for sockets and the log | 9% |
| Allocation: 77 objects and 7.6 KB for each claim on each replica | 7% |
| Everything else on the apply loop, Raft, HTTP/2, the scheduler | 38% |

The second surprise was the machine. The same guest code that takes 7 to 10 µs alone takes 21 to 26 µs when all 12
cores are busy, also on an otherwise idle host. Five replicas at 26 µs are 130 µs of the 163 µs target.

## Changes, each against its parent commit

`taskset -c 12-23 quorate bench --node-cpus 0-11 --rate 18000 --duration 6s --warmup 1s --payouts pause` on an idle 32-core
VM, alternately, three runs each. Below saturation, saved time goes into smaller batches, so p99 moves more than CPU does.

| Change | Commit | CPU µs a claim, before | After | p99 ms, before | After |
|---|---|---|---|---|---|
| Ingest dirty rows as tables; cache records on write; no compression in level 0 | `7698648` | 767, 633, 629 | 610, 614, 607 | 4,997, 101, 73 | 36, 32, 21 |
| Propose once in an aligned slot on a busy node | `4193abd` | 611, 613, 610 | 590, 579, 558 | 42, 30, 27 | 31, 27, 22 |
| Reuse a run's rows and buffers; dirty rows in chunks | `e9551a3` | 576, 535, 544 | 553, 547, 532 | 31, 20, 24 | 24, 22, 20 |

The third is within the noise, although it cut allocations from 77 to 45 a claim and replica. Two smaller changes were not
measured by themselves: a busy client spaces its batches by 1 ms, and each node of a local cluster gets twice its share
of the processors as `GOMAXPROCS` (one pair of overloaded runs: 547 against 476 µs).

## What failed

- **That share of the processors** lengthened the tail, presumably because a compaction, a flush and the collector can hold three of four.
  At 24,000/s for 14 s (`ad6ed38`, alternately), p99 was 91, 79 and 86 ms with 4, and 65, 52 and 47 ms with 12, for the same CPU. Reverted.
  One pair of overloaded runs had been too little evidence.
- **Transparent huge pages** for every anonymous mapping: 636 against 633 µs. Removed.
- **512 requests in an entry** gained nothing, and showed that the concurrency limit collapsed when the commit time itself
  was long ([overload](overload.md)).
- **Direct I/O for tables** was not built. Writing a table cost 5 ns a byte in a fresh VM, but `dd` showed 0.5 ns once the page
  cache reuses pages: the cost is the host's first fault on each guest page, and ends once memory has been touched.

## Scans of the write buffer

The scrub's two scans a second made the write buffer put every dirty row into its B-tree: 8% of a profile. A buffer's first 32
scans now select their first rows in one pass, and only a buffer that is scanned more often is ordered. The gain was not timed by itself.

## A speed change that gave a wrong answer

A node's start read every row to build the key filters, which took seconds for each million claims. Commit `286fd8c` moved that
to the background, with the filter answering "maybe" meanwhile. That broke an invariant that was written nowhere: a write
skips the read cache if the filter excludes its key, because such a key cannot be cached. A key that was read as absent during
the load stayed cached as absent after its first write. The unit tests and the simulator's fixed seeds passed. Twenty minutes
later, replicas on separate machines diverged after a power loss; output confirmation kept it from the receipts there, but a
majority that restarted together could have agreed on the wrong answer. `83b43ac` fixed it, and `quorate check` now fails on any divergence.

## What remains

This work left two problems. At 64 partitions and 8,000/s, p99 was 81 ms against the baseline's 32 ms (`a32e4e7`). At 8 partitions,
periodic stalls failed trials at 18,000/s although 36,000/s was sustained. After [entry-cost](entry-cost.md),
[state-memory](state-memory.md#stalls) and [apply-cost](apply-cost.md), `832aaa0` has 22 to 25 ms against the baseline's 57 to 61 ms, and its
search reaches 38,860 claims/s. The baseline's own p99 differs between the two comparisons; the second has four times the members and longer trials.

A claim still costs 275 µs, as much as in PostgreSQL with batches and three times the target. No stage dominates: the
[roofline](earlier-measurements.md#roofline-of-a-claim) has the handler at 1.9 times its minimum and storage at 4.2 times. With 64 partitions
on five nodes the rate is a third of that with 8.
