# Rebuilding and starting a large replica

## Problem

A wiped replica of 619 MB was [rebuilt at 6 MB/s](state-size.md#rebuild), with a p99 of 50 times the normal one. The targets are 50 MB/s
and twice. The full scrub, which ran through the log on every apply loop, set that rate.

## Steps

Each row is one run of `quorate bench --scenario state --nodes 3 --members 3100000 --operations 2000000 --max-lines 1 --payouts pause
--dedup-retention 40s --rate 3000 --duration 3s --warmup 1s`, on 13 shared cores at a load average of 15 to 45. The state store changed
between the first two rows too.

| Build | Until installed, s | Until current, s | Wiped; rebuilt size, MB | p99 before; during, ms |
|---|---|---|---|---|
| [Comparison outside the log](divergence.md#a-comparison-outside-the-log); chunks written as tables, off the Raft loop | 10.6 | 15.1 | 383; 351 | 18; 33 |
| Two readers and two writers | 4.6 | 8.3 | 780; 340 | 28; 48 |
| The same again | 4.2 | 8.0 | 603; 336 | 10; 20 |
| The key filter is built during the installation (`fa6f317`) | 4.4 | 6.2 | 452; 308 | 19; 22 |

The second row printed 94 MB/s, but over half of that size awaited compaction. The scenario now also divides by the rebuilt size: 41 MB/s
for that row, and 50 MB/s for the last.

Each change alone, on a copy between two stores in one process, with 740 to 810 MiB of rows:

| Change | Before, s | After, s |
|---|---|---|
| Two tables are written at a time (`e095355`); one run | 7.5 | 3.9 |
| Two ranges are read at a time (`95d5b21`), with one writer; one run | 7.2 | 7.5 |
| The same with two writers and smaller tables | 4.4, 4.1, 4.2 | 3.3, 3.5, 3.2 |
| The same, for hashing alone; it takes a quarter more CPU time | 3.8, 3.4, 3.7 | 3.2, 3.0, 2.7 |

I built the readers first, because both ends had looked equally busy. The writer was the limit.

On an idle machine, alternating with `4da200c` on a state of 126 MB (700,000 members, at 3,000 operations a second), the rebuild went from 10.2, 10.9
and 10.4 s to 2.2, 1.7 and 1.6 s at `e1abc25`. The p99 during it went from 16, 21 and 17 ms to 11, 13 and 8 ms.

## Roofline

One core iterates about 200 MiB of rows a second, and writes about 110 MiB. Both profiles are flat: decompression, the block cache and the
merge on one side, compression and `write` on the other. Copying Pebble's files would be several times as fast. But a table holds several groups under
the sender's generation prefix, and the receiver would still have to iterate for its digest. A link of 60 to 120 MB/s is slower
than either, since chunks are not compressed; that case was not measured.

Two thirds of the remaining catch-up are reads of rows that no cache holds yet.

## The spikes after dedup expiry

The scrub's cursor in the dedup records is always behind the floor, and the full scrub began there too. A scan stepped over each stored row
that a buffered range deletion covered, on the apply loop. With 120,000 expired records, a scan of 256 keys took 70, 54 and 70 ms. It
now skips the range, in 0.4, 0.9 and 0.6 ms (`b2914a1`). That fits the spikes of 0.8 to 2.5 s on a starved machine, which were not reproduced.

A snapshot also wrote the dirty rows on the apply loop. All replicas now take one at the same position, so that write moved to the commit loop.

## Start

The start of 7.7 s was blamed on verifying every table block. That was wrong: with 398 MB of tables, a node served after 0.7 s. The
rest is compiling the module, and applying the entries since the last write of the state again, with empty caches and no key filter.
After a rebuild those are the seconds of catching up at full speed. The four runs above started in 0.8 to 2.8 s.

| Option | Verdict |
|---|---|
| Verify in the background, and hold back the vote | Overlaps at most that 0.7 s, and applies entries to unverified files. Not built. |
| **Check the blocks' checksums in large reads, without decompressing them** (`efc48d8`) | Opening on two cores took 1.20, 1.20 and 1.26 s, and now 0.67, 0.73 and 0.68 s. |
