# Host work and a module's share

Times are from a 32-core machine that also ran builds and tests. They show orders of magnitude, not targets.

## Scans over deleted rows

A handler repeated `Scan(Limit: 1)` on a table whose 100,000 rows had been deleted. Each scan cost about 11,000 fuel and passed
every tombstone, so the fuel limit allowed 180,000 passes. The entry was in the log, and ran again after each restart.

| Option | Verdict |
|---|---|
| Charge fuel for each tombstone | Not deterministic: replicas compact at different times. |
| Count deletions in replicated state, and charge scans by that count | A write on the hot path, a count that never falls, and no help for an entry of protocol 1. |
| Limit the scans of a run | At 39 ms a scan even 100 are too many, and the limit would break paging handlers. |
| Write a range deletion over a run of tombstones | Does not help the write buffers, and Pebble still steps through covered keys of the same level. |
| One cache of empty ranges above all layers | Fails on paper: each layer reads the one below it ahead. With a live row in the buffer, the engine passes tombstones beyond the point where the scan stops, and the top never learns that range. |
| One cache in each layer | Chosen. Results do not change, so it needs no protocol version, and ends entries that are already in a log. |

| Scan after 100,000 deletions | First | Later |
|---|---|---|
| Tombstones in the dirty buffer | 107 ms | 1 to 6 µs |
| In Pebble | 39 ms | 6 to 14 µs |

A later scan costs what its fuel pays for, so no charge changed, and neither did `sdktest`. The engine's ranges are dropped with each batch,
which is simpler than updating them from the commit loop. What remains is one pass for each batch, or for each write at the front of a range.
That pass is bounded by the deletions that earlier commands have paid for, not by the run that makes it.

A wrong guess: the first test on processes waited for the tombstones to reach Pebble. The released build passed it, presumably because a
compaction had dropped them by then. The test now scans at once.

## Looping commands and queries

Five looping queries a second took claims from 10 to 678 ms, and one entry could hold 128 looping commands.

| Option | Verdict |
|---|---|
| Run queries off the apply loop | Needs a snapshot of the buffers and the cache for each query, and does nothing for commands. Not built. |
| Refuse a module's requests at the leader | Too late for the entries in flight, and the decider of a transaction is another partition. |
| Refuse every request of a module in debt, as sends wait | One claim that makes a handler loop would stop all claims. |
| Lower the fuel limit of a module in debt | Chosen. Ordinary requests continue, and a refusal leaves no dedup record. |

A flood of aborted runs would still cost 128 x 3 ms an entry, so they are a second debt, of their handler. The sends' 2 ns for each unit of fuel
would admit a loop every 4 s for good; doubling brings that to one in 64 s. Workers stop speculating at the first run that is charged,
or they would run the whole entry before the throttle applied. Long runs that end are free while a partition has one module.

`TestLoopingRequestsLeaveOtherModulesTheirLatency`, one run, 100 commands a second of another module on the same partition:

| Five loops a second, first 30 s | Median | p90 | p99 | Maximum |
|---|---|---|---|---|
| None | 3.4 ms | 5.8 ms | 11 ms | 12 ms |
| Queries | 3.7 ms | 6.6 ms | 240 ms | 361 ms |
| Commands | 3.5 ms | 5.4 ms | 277 ms | 391 ms |

The p99 is the four admitted loops. Only a lower fuel limit, or running queries elsewhere, removes it.

## Work that grows with a default

With a retention of seven days, one entry counted ten minutes of expired dedup records: 0.51 s for 2 million. It now counts 1,024, in 0.34 ms, and
the last entry of a collection deletes the range. Deleting in each entry would repeat a pass over the dirty dedup rows and empty their
part of the read cache. A count for each second of IDs would need no scan, but a write in each entry.

| Other work | Finding |
|---|---|
| Holds, in `core.Open` | Sorted the deleted holds of a whole flush interval, in each rollback and in status requests under load: 18 ms for 40,000. A scan now leaves out rows that began and ended in one buffer: 0.6 ms. |
| Outbox from sequence 0, pending callbacks, scrub cursors | Pass tombstones. The empty ranges cover repeated scans. |
| Archive marks, pruning | Three range deletions and a logarithmic frontier. A segment has at most 4 MiB. |
| Acknowledged channel messages | One deletion each, at most the window of 1,024 for each batch. |
| Key filters | Loaded 16,384 keys at a time, off the apply loop after the first step. |
| Staged manifests | All are read to explain an unknown field, so that error path grows with the number of deployments. Unchanged. |

Only the first row was measured; the others are from reading the code.
