# A new claim must not pay for old ones

## Problem

With 180 million old claims, 2 GiB of memory and 256 MiB of page cache, a node had a quarter of a small state's rate, and a fifth with uncached members. The targets are 0.8 and 0.5.

A claim adds 2.7 keys, and each is tested against the Bloom filter of every level.

| New key | For each claim | Who needs to know that it is absent | When its key is known |
|---|---|---|---|
| The member's claim | 1 | The duplicate check | Before the entry runs |
| The provider's claim | 1 | The state hash and the undo history, which subtract the previous value | At the checkpoint |
| The effect key | 0.7 | `Emit` | Only while the handler runs |

The filters and indexes took 850 MiB and had a budget of 160, while most of the row cache's 768 MiB was unused. So nearly every test read the device, one at a time.
A snapshot's tables of 7 MB also exceeded the limit of open tables, and those beyond it had no filter at all.

## Method

One node with 16 partitions, a million members and bulk payouts, on three cores with its generator, the gateway stub and the limiter of the page cache. Other work kept the machine's other cores busy, so **equal runs differ
by up to 1.6 times in rate**; the counts differ by about a tenth. Old claims are written under the real members and providers. After a start come 17 s at 3,000 claims a second, a closed loop of 8 s over all members (*uncached*),
and one over 16,000 (*cached*). These runs check no answer. *Layered* adds copies of 8% and 0.8% of the rows in the two levels above the last, as compaction would leave them.

## Reads

6,400 random reads of 3.4 kB that miss the page cache, two runs. Cells are µs for each read: elapsed, and CPU time.

| Way | 4 at a time | 32 at a time |
|---|---|---|
| One after another | 198–214; 68–70 | 185–255; 69–83 |
| A goroutine for each | 119–135; 48–49 | 65; 31–45 |
| **`readahead` for all, and then the reads** | 53–65; 27 | 20–24; 14–16 |

The extra system call costs about 0.4 µs for a cached block. It needs no goroutine, so the simulator's engine simply reads at once, and a state that fits the row cache never reaches it.
The apply loop still waits for its entry's blocks, about once. Suspending the entry would not advance its partition, and the pool already gives the others another worker after 0.5 ms. That was not built.

## Removing the tests

An exact answer about an arbitrary new key needs a read, or memory that grows with the old keys. Only a key that says where its duplicate would be avoids both.

| Option | Tests of old data that remain | Verdict |
|---|---|---|
| Order a table by time, as a declaration | The member's claim. A duplicate ID may have another service date, so every month would need a test: 13 instead of 3 levels. | Helps the two keys of the provider, once their keys have the date. It changes stored keys, ordered scans, exports and the feed, and stored rows need today's tests until they expire. Not built. |
| Hashes of the claim IDs in the member's row | Both keys of the provider | With 200 claims, 2 bytes each make an 82-byte row six times as large, in memory, in each checkpoint and in each leaf. A filter has them for 1.25 bytes. Not built. |
| One filter page for all keys of an entity | All, with one read for a member's | Needs a table format of our own, and does nothing for a provider with millions of keys. Not built. |
| The greatest key of each entity | All, unless IDs ascend | Would suit this benchmark's IDs, and not real ones. Not built. |
| Subtract a replaced value only when a compaction meets it | All but the provider's claim | Replicas compare their hashes at one log index, and compact at different times. Not built. |
| Ribbon or binary fuse filters | All, in two thirds of the memory | The fifth release would find no filter in those tables, and read each one whole after a rollback. Not built. |
| **Answer the tests from memory, in as little as half of it** | All, at about 1 µs each | Kept. No format and no entry changes. |

So **no test was removed**. Rows stay ordered by entity, which a split needs. Ordering by time within an entity would not give object storage or a range deletion whole tables either, since a table
holds thousands of members. That needs the period before the entity in the engine's key. Storage can add such a prefix below the state machine, as it does for a generation, for a table that declares its time. The cold period's folded filters would then stay local.

## Changes

Single runs on 50 million layered claims, whose filters and indexes take 262 MiB. A limit of 125 MiB gives them the share that a terabyte has on a machine with 32 GB.
Cells are cached; uncached. Blocks are those of tables, for each claim.

| Build | Limit | Claims a second | Blocks | Of those, one at a time |
|---|---|---|---|---|
| `0ce8378c` | 160 MiB | 16,200; 4,800 | 2.0; 3.7 read calls | All |
| **All changes but the last below** | None reached | 18,100; 17,300 | 0.17; 0.99 | 0.06; 0.08 |
| Without reading together | None reached | 18,700; 7,200 | 0.21; 1.12 | 0.21; 1.12 |
| **All but the last**, three runs | 125 MiB | 10,500–14,300; 9,100–15,800 | 0.85; 1.7 | 0.31; 0.30 |
| Without reading together | 125 MiB | 10,200; 6,700 | 0.94; 1.84 | 0.94; 1.84 |
| Without folded filters | 125 MiB | 13,400; 7,900 | 1.69; 2.35 | 0.93; 0.77 |
| **Also 14 bits a key above the last level**, instead of 10 | None reached | 20,700; 16,400 | 0.12; 0.93 | 0.045; 0.05 |

Folding halves the cached run's reads, and cuts the blocking ones to a third. Its gain in rate is within the spread here: the bytes from the device were no fewer, since the page cache held
the filters that were on disk. At a terabyte it would not. The larger upper filters take 2% more memory, and their gain too shows only in the counts.

- **One budget for rows and filters** is what meets the target: the 850 MiB fit beside a million members. The node peaked at 1.75 GiB.
- **The default budget** is three quarters of the machine or cgroup, divided among the cluster's nodes on that host, and 2 GiB on loopback. A flag for `dev`, `demo` and `bench` would have missed clusters that users start by hand. No run here had more than 2 GiB.
- **Tables of 128 MiB of rows.** 50 million claims install as about 140 tables instead of 830. Tables beyond the limit of descriptors are opened for each read, and keep their filters.
- **The view outlasts a write.** Each ingestion had left all reads to Pebble, and a small checkpoint those of its group until the next flush. In a closed loop, at most 0.003 keys a claim now take that path.

**Wrong guess:** that four loaders on demand would shorten a start. They took 43% of the CPU time, and the p99 of the first 10 s at 3,000 claims a second was 1.1 to 2.8 s.
Loading all tables from the opening on, with one loader for four processors, gave 22 to 30 ms. `0ce8378c` has 0.3 to 2.4 s.

### Is `pointread` still worth its code?

Yes. Single runs; the small state with it had 23,500 to 28,000 cached and 18,200 to 28,400 uncached in three.

| Without | Small state | 50 million, layered |
|---|---|---|
| Its reads, but with its filters | 19,300; 13,000 | 13,700; 5,900 |
| Both | 11,200; 8,000 | Not run |

## Results

Cached; uncached. The states of 0 and 180 million were run alternately, three times each (twice for `0ce8378c` on the small one), and the others once. The 180 million have the small tables of `0ce8378c`.

| Old claims, millions | 0 | 15 | 50 | 180 |
|---|---|---|---|---|
| Tables, GB; their filters and indexes, MiB | 0.4; 10 | 2.4; 76 | 6.6; 241 | 21.7; 851 |
| `0ce8378c`, thousands a second | 21.6–26.0; 17.8–25.0 | | 20.7; 7.8 | 5.9–6.2; 3.6–4.7 |
| Its read calls for a claim | 0.14; 0.9 | | 1.6; 3.1 | 2.8; 5.7 |
| **Now**, thousands a second | 23.5–28.0; 18.2–28.4 | 22.8; 14.8 | 24.7; 23.9 | 20.0–24.7; 14.0–17.4 |
| CPU µs a claim | 71–79; 73–103 | 81; 121 | 79; 86 | 78–96; 115–140 |
| Read calls | 0.14; 0.9 | 0.12; 0.93 | 0.11; 0.86 | 0.21; 0.95 |
| Blocks read one at a time | 0.05; 0.06 | 0.04; 0.04 | 0.04; 0.04 | 0.04; 0.04 |
| kB from the device | 0.3; 1.2 | 0.5; 5.8 | 0.5; 6.9 | 0.8; 8.0 |

The three pairs have **0.85, 0.82 and 0.88** of the small state's rate, and **0.495, 0.96 and 0.54** with uncached members. The 0.96 is that of a slow run of the small state; the medians give 0.82 and 0.54.

In a profile of the cached run at 180 million, the tests of old tables' filters took 5% of the CPU time, and reads 4%. The limit for an uncached member is one read of the device, which the node reaches.

## A terabyte

A stored claim takes 125 bytes of disk, and 4.9 of filters and indexes: 3.3 for whole filters, of which half for folded ones, and 1.5 for indexes. With *L* levels below level 0, a claim reads about

> 2.7 × (*p* + 0.004 × (*L* − 1)) blocks, up to twice that without the indexes, and one more for an uncached member, or two or three without that table's index,

where *p* is 0.012 for whole filters, 0.13 for folded ones, and 1 for those on disk. A quarter of the first term is for effect keys, and blocks the partition. So the cost depends on the **share** that fits, and hardly on the size.

| Share of the filters and indexes in memory | Measured on | Blocks; one at a time (cached) | Rate, over a small state's | A terabyte (8 billion claims, 40 GB of them) has it with |
|---|---|---|---|---|
| All | 180 million | 0.10; 0.04 | 0.82; 0.54 | A machine of 64 GB |
| 42 to 46% | 180 million, once; 50 million, layered | 0.67; 0.24, and 0.85; 0.31 | 0.68; 0.39, and 0.4–0.55; 0.35–0.6 | A machine of 32 GB, if the rows in use take at most 3 GB |
| 5% | 180 million, once | 3.1; 1.0 | 0.30; 0.34 | A budget of 3 GiB |

**So a terabyte on 32 GB projects to about half of a small state's rate.** The model omits deep compactions, which these short runs never reach, and the load of 40 GB of filters and indexes after a start:
at most five minutes, since the 850 MiB here took less than 7 s.

What stands in the way is the effect key. In the second row, over 90% of the apply loops' single reads were of absent effect keys, and the hottest partition's p99 was near 1 s with a core to spare.
Either of two changes above the storage removes them: no row for an effect key that its claim's row already implies, or a declaration of the business key, which `PrefetchKeys` could then take.
