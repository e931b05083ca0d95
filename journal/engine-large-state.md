# The engine on a large state, and what its targets still miss

## Problem

The [tuned engine](engine-tuning.md) had never run in steady state, and its capacity fell as its state grew. On a quiet machine with 5 million members and 2 million preloaded claims,
`96d24372` took 372 µs a claim at 20,000/s, against 310 on a small state. Its p99 by minute was 39 and 31 ms at 25,000/s, and 57 and 64 at 30,000/s. Those are single runs of two minutes.

Unless stated, other figures are from a busy machine, and shares are of one profile of whole cores.

## Why a claim gets dearer

One node with 8 partitions on three cores, 5 million members, in a closed loop. A claim took 48 to 53 µs at first, and 73 after 16 million. Cells are times relative to the guest's code.

| Stage | Small state, five nodes | 3 million claims | 15 million |
|---|---|---|---|
| Row table, key filters, checksums and eviction | 1.2 | 2.1 | 3.3 |
| Reads of rows from Pebble | 0 | 0.8 | 1.5 |
| The state hash's tests and reads | 0.1 | 0.2 | 0.8 |
| Checkpoints | 0.3 | 0.6 | 0.6 |
| Compaction | 0 | 0.4 | 1.4 |

- The row table does not hold 5 million members. A fifth of the claims read Pebble, at about 20 µs each.
- Level 0 outlasts the two key filters at that rate, so each of a claim's three or four absent keys is tested against many tables.
- The heap has 1.8 GiB, of which 1.06 were on huge pages. A prefetch waits for its page walk: among 1 GiB, one took 230 ns with small pages and 80 with huge ones.
- The collector stays at 2%, and in a trace of 10 s the apply loops were blocked for 0.05 s.

## Changes

| Change | Its own gain |
|---|---|
| Huge pages for 1,792 MiB of heap instead of 1,280 | The prefetch instruction went from 4.4% of a node to 2.2%, in two profiles of similar states. The node had 1,820 MiB, against 1,818. |
| One search for a key's tables of level 0, and all their filters prefetched together | A read through 24 tables took 10.8 to 13.1 µs before, and 9.1 to 10.3 after, in three runs of a temporary benchmark. A test of an absent key gained nothing. |
| Filters of 14 bits a key in level 0, instead of 10 | That read took 7.6 to 8.8 µs. False positives fall from 1.15% to 0.44%; 16 bits give 0.37%. With both changes, a test against all 24 is about a tenth slower. |
| A checkpoint prefetches the key filters for 16 rows at a time | Checkpoints with their hash went from 4.7% of five nodes to 4.5, 4.6 and 4.4%. |
| A point read keeps its last block | `BenchmarkExpiry`, one run each: the state hash's reads went from 38 CPU-seconds to 30. |
| A checkpoint reads its previous values in key order | Those reads went from 30 to 7.6, and with both changes the whole process from 223 to 180. |
| A data file is opened without Go's poller | Four system calls fewer for each retry of an older command. `BenchmarkRetry` took 1 to 9% less in three pairs. |

The first four together, on one node restarted with 16 million claims, then 5 million new members and 30,000 claims a second: 77 µs a claim and a p99 of 92 ms before, 68 and 61 after. That is one run each.
**On five nodes the gain is within the spread.** `e9decdb7` and `33d69b3c`, which lacks the two changes for expiry, ran side by side on a quiet machine with 5 million members. While loading 6 million claims they served
34,500 and 35,100 a second, at 280 and 273 µs. At 28,000/s just afterwards both were near saturation, with 342 and 338 µs and a p99 of 410 and 475 ms; the two clusters shared one disk.
That state is too small for tests of older tables to matter. None of the changes gains more than 1% on a small state.

## What failed, or was not kept

| Option | Result |
|---|---|
| Prefetch the index slots of a run's writes before its leaf is hashed | 0.4% of five nodes, for another method of every store |
| Pad SHA-256's input in the digester, and take the sum from the hash's marshalled state | 0.7% of five nodes. The audit would depend on the layout of that state. |
| Test a filter's line without branches | 2.0 to 2.2 µs for 24 tables, against 1.7 to 1.9 |
| A larger row table | Not built. It would hold this benchmark's members, but the node is within 230 MiB of its limit. |
| One index of intervals for all levels | Not built. With a terabyte of tables, each checkpoint would rebuild over a million entries. |
| A profile-guided build | Not tried again, after [four trials](engine-tuning.md#what-failed) without a gain. The packaged build has no profile. |

## Recovery near capacity

`quorate check` on five cores, which its own process and the stub share with the nodes. They were 93 to 99% busy during recoveries at 8,800 operations a second, so that rate is this workload's capacity there, and 7,000 is 80% of it.

| Rate and build | Seconds until every replica was current | Verdict |
|---|---|---|
| 8,500/s, with the first four changes | A restart 3, a kill 8, a wipe 10 | Passed |
| 8,800/s, `33d69b3c` | A wipe 10, `kill-all` 9, a kill, `power-loss` and `rollback-state` 22 each, `snapshot` 125 | Stopped before its checks |
| 7,000/s, `c11b4989` | `corrupt` 6, `power-loss` and `kill-all` 7, a kill of two 10, a wipe 16, `rollback-lagging` 19, `rollback-state` 53 | Passed, with `reference` and three restores |

**A run with all faults at 80% of capacity still has no verdict.** It was not tried: the third run, with nine kinds of fault, took 6.6 minutes, and its checks grow with its history.

The recovering node gets one share of full cores, and so gains little on its peers. No single cost stands out any more. The state hash's reads took 0.7 to 3.6%. In the one run that counted them, they mostly fetched existing rows
of providers, presumably claims that a late payout result had just read and then changed. Keeping such a value for the checkpoint would save that second read, and was not built.

**Wrong guess:** that the checker's log of 2 MiB, which holds half a second of that load, makes recovery slow. With 16 MiB, copying the log went from 3.7% to 1.6%, but a kill took 25 s against 22. The checker is unchanged.
**Another:** that the reference table's updates caused the hash's reads. A count by key showed none of its rows among the frequent ones.

## The missed targets against their budgets

Five nodes on four busy cores, with bulk payouts and about the load for each core that the targets have. Cells are µs a claim. The first column is `c11b4989`, with indexes, jobs, later payments and tracing.

| Stage | 3 partitions, 12,000/s | 24 partitions, 4,000/s | Budget for 8 partitions |
|---|---|---|---|
| Sandbox | 51 | 80 | 65 |
| SHA-256 and leaves | 15 | 19 | 12 |
| Decoding, workspace, transactions and results | 43 | 78 | 25 |
| Store | 37 | 51 | 20 |
| Raft, proposal and release | 15 | 85 | 12 |
| Log, sockets and scheduler | 56 | 186 | 42 |
| Client API and gateway | 15 | 41 | 13 |
| Checkpoints and compaction | 12 | 17 | 28 |
| Archive, scrub, collector and first page faults | 14 | 32 | 8 |
| **Total** | **257** | **589** | **225** |

| Target | Today | What the profile shows, and where the attempts are |
|---|---|---|
| 235 µs at 20,000/s, and 0.55 of the release's with single calls | 310 and 330 on the quiet machine | The first column has a tick of at most 10 ms; that machine's 5 ms adds about 30 µs and saves 4 ms ([engine-budget](engine-budget.md)). No function of the host has more than 4%. |
| 440 µs with 64 partitions | 540 | Raft, log, sockets and scheduler take 46%. An entry has about two commands, so all code runs cold ([node-tick](node-tick.md)). |
| Twice PostgreSQL's rate | 1.6 to 1.8 times | It needs about 15% less CPU time. The options that remain have 0.4 to 0.7% each. |
| 0.6 cores at 140 claims a second | 0.7 here | Scheduler 19%, log 15%, sockets 11%, Raft 14%; applying entries is 16% ([engine-tuning](engine-tuning.md#a-quiet-cluster)). |
| 25,000/s on one partition of two-core nodes | 20,000/s | A single node held 25,000/s for 40 s, with a p99 of 42 ms, 1.1 cores and half a core on its apply loop. Five nodes were not run again. |

The four new features cost a module that does not use them nothing that could be measured. Each stage of the first column is within 0.5% of the total of its share in `96d24372`, apart from the page faults and the checkpoints' hash.
In `BenchmarkApplyColdEntries` a claim makes 0.52 and 0.56 allocations, against 0.46 and 0.52, and an allocation profile shows no new site.
