# The state's memory, stalls and CPU

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/state-memory.md` shows describe commit 9f5161b, which was reverted.

## Problem

Resident memory rose for as long as a run lasted: to 1,746 MiB with 12 million dedup IDs, and to 2,080 MiB with 3.1 million
members. Trials failed their p99 at half the sustained rate. A large partition ran at 0.3 to 0.5 times the rate of a small one.

Figures are from 8 cores of a shared 32-core VM at a load average of 20 to 65, and are single runs unless several are
given. There a dependent load costs 300 ns in 32 MB and 570 ns in 512 MB, so CPU time is mostly cache and TLB misses.
`BenchmarkClaim` was rewritten with the rows of the claims example, so it does not compare with [storage-layout](storage-layout.md).

## Memory

| Cause | Change |
|---|---|
| The filter kept deleted keys, and added layers of four times the size | One layer, which is reloaded from Pebble when full |
| The collector doubled every cache | `GOGC` follows the live heap, for 256 MiB of garbage |
| Dirty buffers had only a limit for each group | A limit for the node, and pooled chunks |
| Each of glibc's arenas kept its own peak of Pebble's cache: 12 arenas held 435 MiB for 192 MiB | One arena |

The last was not among the guesses. It showed in `smaps` once the Go heap was flat and the process was not.

With the first three, 3.1 million members took 1,535 MiB after 5.2 million operations, and 1,561 to 1,566 MiB from 6.2 to 9.0
million. With all four, the dedup scenario on one node took 883, 947, 913, 938, 998, 1,012, 1,023 and 1,050 MiB. That still
rises by about 17 MiB for each 3 million commands. The read cache was far from full there, which is the likely cause, but that was not verified.

Not built: a high-water mark for time-ordered keys, because one client with a fast clock would send every other client's dedup
read to Pebble; and filters for each time bucket, which would not help deleted payouts.

## Stalls

| Cause | Evidence | Change |
|---|---|---|
| All nodes compact together, each at a core's full speed | A stall of 10 s after 24 s, when level 0 is 6 deep | A compaction pauses for three times its work, and less as level 0 deepens |
| Marking | 54 to 162 ms a cycle, with half of the objects in the read cache | No pointers in the cache or the buffer: 23 to 62 ms, on three nodes instead of five |
| The scrub's scan read every dirty row, with a cache miss for each | 4.7% of a profile | Keys of one class are adjacent: 2.2% |
| Replicas wrote their batches at the same moment | By construction | A random phase; not measured by itself |

Pacing by itself, on three nodes at 20,000/s for 50 s: p99 1,802 ms without and 93 ms with it. Syncs of tables and page
faults were suspected too; a profile in steps of 200 ms did not single them out.

On an otherwise idle VM (`e1abc25`), five nodes on 12 cores then took 40,000/s for 34 s at a p99 of 51 and 55 ms, and
no second had a single-partition p99 above 45 ms. A third run, whose processors waited 21 s for the host, had 506 ms.

## The stale cache entry

A write used to skip the cache if the filter excluded its key, which [once gave a wrong answer](host-cost.md#a-speed-change-that-gave-a-wrong-answer).
Now every write probes the cache. The probe is one cache line, loaded together with those of the filter and the buffer.
`Get` returns a copy, so rows are updated in place and 3.1 million members fit into 386 MB.

`TestManyKeysMatchModel` failed for each of five planted bugs: that shortcut, a load that misses concurrent writes, `Get`
without the copy, no invalidation on a range deletion, and an old slot that survives a row's move.

## CPU

`BenchmarkClaim`, µs a claim. Only the figures of one row ran side by side.

| Change | Before | After |
|---|---|---|
| Pointer-free tables, prefetching, radix sort, buffers of 64 MiB (`3328aa3`); 8 groups | 44.3 | 27.8 |
| Row blocks instead of columnar ones; 8 groups. The second had compacted 15% less by the end. | 27.9 | 21.1 |
| All changes; 8 groups, three runs | 45.7, 45.7, 45.9 | 21.2, 21.7, 21.3 |
| All changes; 3.1 million members | 101.3 | 28.8 |
| Not kept: level 0 compacted at a depth of 10, which partly only defers work | 28.8 | 26.5 |
| Not kept: tables split at key classes. Each memtable flush would write four files a group. | 39.7 | 38.7 |
| Not kept: an entry's uncached rows read by up to 8 goroutines (`538e726`), with a tenth of the cache | 43, 47, 49 | 70, 69, 74 |

The concurrent reads were no faster either: 30, 27 and 35 µs of elapsed time against 27, 31 and 32. They may pay once
tables exceed the page cache. Pacing defers some compaction past the end of a run, which flatters the two rows with all changes.

- Writing tables in aligned 256 KiB instead of single blocks: 0.42 to 0.47 ns a byte against 1.8 to 1.9, in a C program.
  `O_DIRECT` took 0.33, but would send the first read of each block to the disk.
- Pebble's second and third compaction rewrote 1.0 GB of level 0 into itself for 2.3 GB ingested. They now start only at a backlog.
- A nil check of `*[1024]bucket` reads the array's first byte. That cache miss cost 3 µs a claim until the segments became slices.
- A saturated Bloom filter recognizes no key as new, so the first version never found itself full. False positives now count.
- Row tables have no footer checksum. Flipping each bit found one, version 4 to 5, on which Pebble panics in a background
  goroutine. `checkTableVersion` refuses it.

21 µs is seven times the roofline of 3 µs: `Get` and `Set` take 9, sorting and writing 4, and compaction 5. With 9 million
operations on 3.1 million members, the rate was 1.03, 1.19 and 0.63 times that of a small partition, beside builds on the same
cores, and the CPU time 1.6 to 1.7 times. Compaction was 32% of that node's profile. Lowering it needs tiered levels, which Pebble lacks.

## Huge pages

An [earlier trial](host-cost.md#what-failed) found no gain, but it ran below saturation, where saved time goes into smaller
batches. Three nodes on 6 cores, offered 32,000/s, with 512 MiB of heap touched beforehand:

| Pages | CPU µs a claim | Receipts/s |
|---|---|---|
| 4 KiB | 211, 194, 209 | 26,996, 30,033, 26,757 |
| 2 MiB | 183, 174, 189 | 31,197, 32,010, 29,489 |

In the runs at 40,000/s above, the only undisturbed one with small pages had a p99 of 64 ms, at about the same CPU time.

The first fault on a huge page takes 4 to 9 ms on this VM, so a goroutine takes the faults ahead of the allocator. A version
that switched once the node was busy gained only 1%, 4% and 9%, and took those faults under load. It is a setting instead.

## The dedup scenario

The [first run with five replicas and the standard workload](earlier-measurements.md#dedup) sampled `n1` each minute. Its filters reached their
budget of 160 MiB after 8 minutes. The read cache grew by 4 MiB a minute throughout, to 107 of its 448 MiB. That is a third of the
115 MiB that the node gained in the second half; the rest was not attributed, and the overload may account for some.

That run collapsed in its second half, and its cause was not separated. Collection began then, the filters were full and being reloaded,
the state passed 12 million claims, and the machine's load average rose from 40 to 70. I started a simulator run on the other cores in the seventh
period, but the sixth already had a p99 of 2 s.

A repeat on 26 cores collected at a p99 of 38 ms, so collection does not collapse a node that has spare CPU. In its eighth period, `n1` used 3.6 cores:
applying 28%, compaction 16%, filter reloads 8%, and collection 1%. I started it beside the long tests, which spoiled its first three periods.

A third run (one node, 4 million members to fill the cache, 98% reversals) was meant to show the level. Other work took its cores, and it was
stopped after six periods, at 1,420, 1,427, 1,441, 1,531, 1,504 and 1,553 MiB.

## The scenarios again

Memory of the largest node in each period of `dedup`, in MiB, at `676382d`:

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| One node, 25,000/s, bulk payouts, 12.05 million IDs, load average 30 to 240 | 944 | 1,153 | 1,010 | 1,181 | 1,126 | 1,223 | 1,225 | 1,258 |
| Five nodes on 24 cores, 40,000/s offered, at most 10.5 million IDs | 1,127 | 1,232 | 1,243 | 1,244 | 1,285 | 1,253 | 1,262 | 1,272 |

In the first, the live heap was 466 MiB after 3 minutes, 743 after 9, and 727 after 16. Between the last two, the read cache grew from 83 to 101 MiB and the
filters from 155 to 177; both have budgets. The profiles show no leak.

**These runs did not confirm the p99 target, and neither run finished its final checks.** At 25,000/s the scenario lasts 16 minutes, and a run on the quiet machine could last 15.
I raised the rate to fit, which was wrong: with 9% steal time the cluster answered 29,900/s, and was overloaded from the first minute (p99 265 s).
The p99 of the first run followed the machine's other work, from 25 ms to 10 s; in its last minute it was 46 ms.

### Dedup at 30,000/s

`--scenario dedup --rate 30000 --payouts bulk` lasts 810 s and holds 12.07 million IDs. One run each; the five nodes had 24 cores of a machine that ran nothing else.
Cells are the largest node's MiB and the p99 in ms. Collection begins with period 5.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| `fc25118`, five nodes, 16% steal time | 1,096; 6,300 | 1,168; 543 | 1,194; 153 | 1,231; 58 | 1,266; 60 | 1,311; 3,191 | 1,270; 60 | 1,270; 642 |
| `5842e20` with [the storage changes](point-reads.md), five nodes, 0.5% | 912; 27 | 1,063; 29 | 1,068; 26 | 1,124; 23 | 1,162; 23 | 1,187; 59 | 1,213; 52 | 1,220; 23 |
| `189e8e3`, one node, on a busy machine | 880; 100 | 1,048; 19 | 1,093; 28 | 1,143; 19 | 1,200; 23 | 1,240; 3,852 | 1,223; 7,741 | 1,282; 3,867 |

In the second run, **the p99 while collecting was 34.1 ms, 1.32 times the 25.9 ms while filling.** Its worst minute, the tenth, had 99 ms, which is 3.8 times; the other twelve had 22 to 37.
Memory rose by 5% from period 5 to 8, and by 7 MiB in the last. The retries of all runs were right. The final checks did not fit into the first two runs' 15 minutes; the third passed them, with 23.6 million claims.

**The tenth minute was slow in all three runs, and I did not find why.** In the third, the node stayed overloaded from about 570 s. Its profiles show no filter reload from then until 690 s, less compaction, and more time
throughout the apply loops. The generator's collections slowed down too, so other work on that machine may explain it, but not the second run.

### Why memory doubled in the outage scenario

A rehearsal with 2,000 members had a node of 1,595 MiB, where 430 is usual. `startHugeHeap` reserved 1,280 MiB with `make`, and Go clears a whole allocation if its
first page was used before. That depends on the start, and the scenario starts nodes 40 times or more. `682af5c` reserves the range without clearing it. I had expected the cause in the outbox.

| `outage`, five nodes on 24 cores | Drain | Calls, of the limit | Memory, MiB | Longest restart |
|---|---|---|---|---|
| `676382d`, 6% steal time | Failed: see below | | | |
| `8cd2ddc` with `682af5c` and `2edb965`, 0.1% | 2,181,490 payouts in 260 s, 51 kills; checks passed | 95.8% | By minute: 974, 905, 926, 913, 912, 917, 958 | 4.3 s |

The [earlier run](earlier-measurements.md#outage) reached 1,620 MiB. The fix was not measured by itself. While the first run queued its payouts at 25,000/s, the p99 of each 10 s was 26 to 37 ms.

**One failure is unexplained.** In the first run, after the tenth kill, the backlog stayed at 1,801,783 for two minutes, and the scenario gave up. No logs were kept. Ending the run then took
about 30 s more, which suggests a stalled disk, but a stall in Quorate is not excluded. A run of the same commit with three nodes, on a busy machine, drained 2,088,014 payouts.

## An eviction that never ended

`TestManyKeysMatchModel` hung once, in the read cache's compaction (`2edb965`). That kept up to 7/8 of a chunk's capacity. Rows of about a sixth of a chunk fill
less than that, so while other groups held enough garbage, every row moved to a new chunk, which expired the next one. With the default sizes it would take rows of about 44 KB,
and would block a partition's apply loop. Compaction now keeps 7/8 of the bytes in use, so each eviction drops some.
