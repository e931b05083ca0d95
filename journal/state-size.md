# A large partition and its rebuild

## Problem

Nothing had measured a partition of the intended size: 3.1 million members, 1.3 million dedup IDs and 10 million claims.
`quorate bench --scenario state` loads one through the client API, so that every answer is checked. The machine had two to
four runnable threads for each core, and loading ran at 3,700 to 6,200 claims a second, so 11 minutes gave 3.3 million
operations. That state missed every target. The figures are in [Earlier measurements](earlier-measurements.md#a-large-partition).

## Rebuild

The first guess was that installing through Pebble's memtable limited the rebuild. It does not. `BenchmarkSnapshot`,
two pairs of runs side by side:

| Installation | MB/s | CPU ms for each MB |
|---|---|---|
| One batch for each chunk, through the memtable (kept) | 93, 90 | 8.6, 9.2 |
| Chunks collected into tables of 4 MiB, which Pebble ingests | 77, 86 | 8.9, 7.6 |

Ascending keys are cheap to insert, and the memtable is flushed on another core, whereas the table is written on the
receiver's loop. The second variant was dropped without a commit. The window of chunks was not changed either: profiles
taken 2 s into the rebuild of 129 MB showed the transfer over, and the senders in the full scrub.

The two causes were elsewhere:

1. The leader read the chunks on its Raft loop, up to eight in a row, and commits waited behind them.
2. The last chunk waits for a full scrub, which took 4,096 keys in each 20 ms: at most 205,000 keys a second.

Three runs side by side on about 80 MB, at 1,000 operations a second and a load average of 65 to 100. The first row also lacks
some unrelated commits that the other two have.

| Build | Rebuild, s | p99 during it, ms | p99 before it, ms |
|---|---|---|---|
| `226c3d7` | 9.1, 9.8, 9.8 | 189, 293, 593 | 35, 19, 39 |
| Chunks read on a loop of their own (`b831d04`) | 7.9, 8.3, 8.1 | 77, 61, 84 | 17, 30, 22 |
| Also a scrub step after 8 ms when there is spare capacity (`4cf4edd`) | 4.6, 5.7, 6.4 | 48, 70, 86 | 30, 34, 30 |

Compare seconds, not MB/s: the same rows took 75 to 128 MB on disk, depending on the progress of compaction.

A first version polled every 4 ms and proposed a step whenever the last was applied. On a starved machine that kept the apply
loop full, with a median latency of 25 to 60 ms. The present one falls back to 20 ms after a slow step.

Three earlier runs had a p99 of 0.8 to 2.5 s at the start of the rebuild, one of them with the chunks already off the Raft
loop. Each followed the expiry of a burst of dedup records. The cause was not found.

A repeat on the large state with both changes gave no comparable figure. At a load average of 110 to 140, 3,000 operations a second
were at the capacity before the wipe (p99 2.8 s). During the rebuild the rate fell as low as 1,150 a second, with a p99 of up to 23 s.
The snapshot was installed after 120 s, and the run was stopped 90 s later, before the replica had caught up. So on a saturated
machine the scrub takes capacity that commands need, and a replica that applies no faster than the leader does not catch up.

The scrub still sets the ceiling. A key takes about 50 bytes on disk, so 50 MB/s is a million keys a second, and hashing one
costs about 0.7 µs on the apply loop of every replica. Reaching the target needs a scrub of a storage snapshot off that loop.

## Rate

A profile of one node at about 1 million claims: compaction 41%, Pebble reads 15%. Claim rows sort under their member and
provider, so each flush spans the whole key range, and compaction rewrites the cold members around them. Keys that put new
rows together, or a larger level 0, are the candidates. Neither was tried.

## Memory

At the same point the live heap was 527 MiB: the read cache 229, the untouched ballast 128 and the key filter 86. The collector
doubles that, and Pebble has 320 MiB more. The filter's next layer is 256 MiB, so a state of 10 million claims will
probably need more than was measured. A lower `GOGC` for a large heap was not tried.

## At full size, and at ten times

After the changes in [state-memory](state-memory.md) and the comparison off the apply loop, both sizes ran to their checks
([figures](earlier-measurements.md#a-large-partition)). With 3.1 million members, memory stayed between 1,391 and 1,400 MiB from the sixth
to the tenth million operations. With 31 million it stayed near 1,635 MiB, apart from one sample of 1,781, while the dedup records fell from 33 to 11 million.

The rate is the remaining miss. CPU an operation rose from 245 to 356 µs while the first state was loaded, although its members were
cached throughout; an earlier profile gave a third to compaction. The second state took about 740 µs from its first claim on, so
uncached members, not claim rows, presumably set that cost. It was not profiled.
