# One snapshot for a query that scans an index

## Problem

Each partition answered a scan at its own moment. Beside one writer of transfers, 34% to 47% of the pages had [half a transaction](bugs/index_page_shows_half_a_transaction.md).
The same held between two scans of a query, and between a scan and a `Get`. The fix had to keep "a scan delays no command", and finish under any load.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Read twice, and repeat until nothing has changed | Linearizable, but one row that changes in every round trip starves the query. The reproduction is such a load. |
| Lock the range, or pause each partition's proposals | Any tenant's scan would stall all commands on the table, and a dead node would strand the lock. |
| Versions of rows in the store, with timestamps | Every write pays, with or without a scan. Clocks may differ by 500 ms, so a strong read would wait that long. It needs protocol 5. |
| Read now, and roll the answers forward to a common cut | The rows would all be checked by a majority. But each later `Get` moves the cut, and with it the keys that the handler reads, so it can starve too. |
| **Fix a cut first, and undo later writes from memory** | Nothing is logged or stored, so it works before `finalize-upgrade`. A write pays only within 2 s of a scan. |

## Why the cut is consistent

Session tokens are already vector clocks, since channel messages carry their sender's positions. The maximum of one token of each leader is closed under causes. It lies at or after each leader's own answer,
from which that leader keeps replaced rows. A decision in the cut implies the transaction's locks in the cut, but not its outcomes, so those are awaited and not undone.

An outcome names its decider's leaf, and a token names log indexes. A leader that the cut includes beyond its own answer is therefore asked once more, for its tree size there.
My first idea was to compare the position in the outcome's batch instead. It differs between the participants of one transaction, so they would disagree.

## What it does not give

- Two commands that overlap the query and share no entity can appear in the wrong order: the later one without the earlier. Ruling that out needs the partition of the earlier one to delay its receipt until
  every leader has answered, or a query that repeats until its rows are quiet. Both were rejected above. The manual states it.
- The replaced value of a row comes from one replica, with its checksum. A replica that has silently lost a row, which a write then replaces unread during the query, would answer without it.
- While a leader has `3cee434d`, it refuses the first request, and the query reads as before.

## Checks

Eight simulator seeds from 11000005 completed 1,632 scans, extended 471 cuts and replaced 128. With the cut disabled, seeds 11000005 and 11000006 fail the new check within 5 simulated seconds.
Seeds 11000003, 11000004, 11000018 and 11000019 pass with rollbacks and a restore. CI has the last two; the restore takes 11 minutes and 5 GB.

On real processes, four writers ran beside a reader through a rolling upgrade from `3cee434d`. No page failed at any stage. With one old node left, 75 of 408 were wrong; with none, 0 of 341 before `finalize-upgrade` and 0 of 301 after it.

## Cost

One more round to every leader, and sometimes a second, neither with a read check. Session scans go to leaders, and wait for all transactions in flight on the table's entity type.
A query that reads another partition's entity no longer puts its pages into the logs.

`BenchmarkIndexPage` ran once for each build: 16 partitions and 1,500 claims/s, which saturated four cores of a busy machine. The claims' own p99 was 77 ms in the first run and 91 ms in the second. No page failed.

| p50 / p99 in ms, for its two indexes | `3cee434d` | With the cut |
|---|---|---|
| Strong, under load | 100 / 179 and 112 / 241 | 112 / 234 and 146 / 290 |
| Session, under load | 49 / 109 and 54 / 139 | 108 / 199 and 136 / 234 |
| Strong, idle | 12 / 20 and 13 / 26 | 13 / 31 and 25 / 89 |

A session page now costs what a strong one does.
