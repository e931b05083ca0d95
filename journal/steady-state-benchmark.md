# A benchmark of the steady state

## Problem
The comparison with PostgreSQL used trials of 5 to 10 s on an empty state. Neither side did its deferred work in that time:
Quorate had no deep compaction and no dedup collection, and PostgreSQL's checkpoints were set an hour apart. The search doubled
the rate, so its first failing trial overloaded the system by up to 100%, and left that debt to the bisection. The peers' script also
built Quorate with cgo, which the package does not.

## Decisions
| Question | Choice | Rejected |
|---|---|---|
| How to search | Trials of 60 s in steps of 10%, then ten minutes at the best rate, lowered by 5% until every minute passes | Ten minutes at each step: hours for one run |
| How to load the state | The workload itself, closed loop, in 20 steps whose payouts are delivered | Writing files or `COPY`: the tree's shape and the indexes' bloat would not be those of a running system, and no answer could be checked |
| Dedup retention | 5 minutes on both sides, so IDs are deleted as fast as they arrive | The default of a week, under which nothing is collected |
| PostgreSQL's collection | A range deletion on the UUIDv7 key every 250 ms, starting where the last ended | Dropping partitions would be cheaper for it. It was not built; a retry's look-up could be pruned by its ID. |
| PostgreSQL's maintenance | Checkpoints every 5 minutes, spread over 90%; autovacuum every 5 s, with ten times the default cost limit, and by dead rows on the outbox | These settings were not searched for the best values. |

A small run showed that all of it is active: with a WAL limit of 64 MB and a retention of 12 s, PostgreSQL did 16 checkpoints
and 18 vacuum runs, and deleted 37,637 IDs, in 62,260 claims.

## Verification
Of 4.5 s for 202,000 claims, 2.0 s decoded the stub's call log, twice over and on one core. It is now decoded once, on all cores: 0.7 s for 233,000
claims, on a busy machine. The model's replay, 1.3 s, stays serial, because providers are shared between partitions.

## The first runs with 5 million members
The full steady state was not run: a run on the quiet machine could last 15 minutes, its disk had 78 GB, and loading 20 million claims takes about that long by itself.
These had 200,000 operations loaded instead, 3 minutes instead of 10, a retention of 1 minute, a fixed 20,000/s, and one run each, without steal time. Both passed their checks.

| System | p50 / p99, ms | p99 by minute | CPU a claim, µs | Written, whole run |
|---|---|---|---|---|
| `8082097` | 15.8 / 72; single 14.9 / 49; cross 42.7 / 118 | 61, 72, 81 | 578 | 222 MB/s |
| `postgres-batched` | 2,564 / 12,952 | 172, 7,930, 13,025 | 420 | 534 MB/s |

Quorate refused nothing, used 11.2 cores, and each minute's peak memory was 1,541, 1,498, 1,556, 1,601 and 1,603 MiB. PostgreSQL settled 18,868 claims/s on 8 cores, with 5 checkpoints
and 113 vacuum runs. Its WAL was limited to 4 GB to fit the disk, which forces checkpoints and their full-page writes. It was probably limited by the one disk
that its five servers share, so this pair does not show that Quorate is faster on separate machines.
