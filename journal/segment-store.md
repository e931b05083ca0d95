# Append-only records in segments

## Problem

Dedup records, ledger entries, leaves and pending intents were more than half of all bytes and writes. Each passed through a layer's hash table, the dirty buffer's,
the key filter, a sort, a Pebble table and its compactions. [storage-lifetimes](storage-lifetimes.md) had rejected files for the ledger alone, because keys cost CPU time and bytes do not.
Dedup records and intents are the many keys. They also filled the key filter, and a start verified a week of them.

Figures are of three kinds. *Quiet* ones are `quorate bench` on an idle machine. *Profile* ones are shares of one profile on a busy machine, in µs a claim on five nodes, where
guest code took 32 µs with 2 partitions and 65 with 16. *Benchmark* ones are `BenchmarkClaim` of package `segment`, for one replica, with its syncs.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Interface | The same keys and values, with full semantics for any write. A model test can then compare with a map, and snapshots, backups and mixed builds need no migration. | Typed appends from core, which save only the routing of a key |
| Late IDs | They go to the rows, which have a filter | Overlapping files: one ID a week late makes a file overlap all others, so they need merging. Holding the newest seconds back at each flush: a second copy, and no bound on lateness. |
| Uncommitted entries | Entry numbers on each record, so a commit changes nothing | A layer for each entry, which is a second copy |
| Deletion | One floor for each stream. A deletion above it moves the records between to the rows, which core never causes. | A list of deleted ranges: core skips empty intervals, so no file would be provably empty |
| Files | Runs appended to a growing file | A file for each flush: at 10 s, 60,000 for each group and week. Packed blocks as Pebble values: still compacted, and verified at each start. |
| Manifest | In the state marker | A file of its own, which needs a second atomic step |
| Small flushes | To the rows, below 128 KiB | A sync for each of 1,024 groups. The threshold is an estimate, not tuned. |
| Descriptors | Opened for each read | A cache of open files. Retries of 1% of commands cost 1.7 µs (profile), which bounds its gain. |
| Size of a dedup record | Words that equal the previous record's are omitted in the file, at 0.6 µs (profile) | A shorter record in protocol 4. Replicas would need both forms for a week, and it saves only the copy into the memtable. |

## Each change

| Change | Figure |
|---|---|
| The store | Quiet, 15 s, three runs, µs a claim. 8 partitions at 20,000/s: 419, 354, 339 before and 400, 345, 341 after. 64 at 10,000/s: 744, 652, 640 and 737, 656, 647. **That is within the spread**, and so short a run has no compaction. Profile of seconds 75 to 83, 2 partitions, a retention of 30 s, one run each: compaction 11.3 to 3.0, flush 12.9 to 9.2, store access 56 to 54, and 636 to 556 MiB resident. A window of 8 s may miss or catch a whole compaction. |
| Intents and entries that a checkpoint finds stay in memory, with a copy in the marker | Before, reading them back from Pebble and moving them there took about 3.5 µs (profile, 2 partitions). A test now requires that none reaches the rows. |
| The ledger refers to an entry's bytes | The copy was 0.4 µs (profile) |
| Fields of an append in adjacent cache lines, and prefetched | Benchmark, ns, three alternating runs. 1,024 groups: 6,574, 7,579, 5,323 before and 4,979, 6,430, 4,431 after. With 8 and 64 groups it is within the spread (about 1,650 and 2,300). |
| The tail's buffer has its own size, not that of all memtables | Benchmark, 8 groups: 830 to 220 allocated bytes a claim |
| Dedup records are counted by period | Not timed. A collection read every record that it deleted; it now reads one row. The count may be high by about two collection intervals, and for one retention after an upgrade it includes the expired records of before. |

With all of these and the [row table](row-table.md), the package took about 7 µs in that profile: 2.2 for files, 2.1 for appends, and 1.7 for reads, of which 0.7 were retries. Guest code took 26.

`BenchmarkRetry` reads random IDs among 10 million in 26 files, with a cache of 1 MiB and the files in the page cache. One run on a busy machine took 2.2 reads and 43 µs for each.

The fault tests were checked by mutation. Omitting the file's sync or the directory's, or removing a file that a checkpoint or a snapshot needs, each failed them. A scan that continued after a damaged block did not, and now does.

## Wrong guesses

**That these keys were half of the store's cost, since they were half of its writes.** They were the cheap half: ledger keys already bypassed the cache and the filter, and rows cause the cache misses.
The store gains more where the state is old, in compaction, the filter and the time of a start, than in a short run. It was not measured with a week of records.

**That a start need verify no file.** Two of 231 simulator seeds, 700003 and 700147, then ended without a leader. A node had restarted with a damaged file and counted as healthy. A second node lost its disk,
its rebuild read the damage, and a group of three had one replica left. A start now verifies up to 1 GiB, and hurries through the rest. Beyond that size the window remains, at
about 9 hours for each terabyte. A node discards all its groups for one bad block; repairing one file from a peer would need files that are equal on all replicas, and they are not.

**That intents could simply move to the rows at a checkpoint.** Their results arrive about 2 s later, so a fifth of them did.

## Stalls

One node with 6 partitions at 30,000 claims a second for 60 s, on a busy machine. The store's part of a checkpoint held the apply loop for 0.8 ms at the median and 5.7 ms at most, and sorting a memtable
for a scan for up to 2.2 ms. A flush took 16 ms in the background at the median and 43 at most, a third of it in the sync. A checkpoint waits for a running flush, but none of 41 did, so it is not postponed for one.
Whether such a sync delays the log's was not measured.

## Left

- A client whose clock is behind another's by more than a flush interval has only late IDs. They cost what every record did before, and one more filter.
- With 16 partitions at 2,500 claims a second, 19 µs remained (profile, before the change of layout), mostly cache misses on each entry's first access to a stream.
