# The engine against its budget

## Problem

A claim cost about 450 µs on five nodes, as much as in PostgreSQL, and local tuning had gained nothing. A standalone prototype took 225 µs. So storage, the apply path, payout
results and replication were rewritten at once. Each has its own file; this one has their sum. [Performance](../docs/performance.md#one-machine) has the final runs.

## Each step

Runs of 15 s with bulk payouts on an idle machine. The two loads ran side by side, on 10 cores each. Each row adds to the one above; the host took CPU time from the first run.

| Step, µs a claim | 8 partitions, 20,000/s | 64 partitions, 10,000/s |
|---|---|---|
| Before, `d5057670` | 481; 461; 466 | 918; 880; 880 |
| Batches of results, shared leaves, declared updates | 445; 434; 439 | 892; 882; 886 |
| The node's tick | 419; 354; 339 | 744; 652; 640 |
| Segment files | 400; 345; 341 | 737; 656; 647 |
| The apply path | 383; 328; 332 | 716; 632; 646 |
| The row table, and dedup expiry | 326; 303; 305 | 656; 599; 604 |
| The tick's rule for many partitions, `09d35fd7`, on another machine | 299; 309; 292 | 497; 522; 486 |

## What remains

One profile of `09d35fd7` on a busy machine, with 2 partitions at 6,000/s on three cores, against one of the old engine at full size. They are different loads, and
recording each process inflates the scheduler's share, so the third row is too high.

| Stage, µs a claim | Before | After | Budget |
|---|---|---|---|
| Sandbox | 73 | 55 | 65 |
| Hashes, decoding, workspace, transactions, results | 100 | 60 | 37 |
| Raft, log, sockets, scheduler | 104 | 155; 73 to 126 in other profiles | 54 |
| Store, flush, compaction, scrub | 101 | 38; about 70 after two minutes | 48 |
| Client API and gateway, the stub included after | 25 | 35 | 13 |

With a longest tick of 12.5 ms, that build took about 200 µs at 45,000/s in a run of 15 s. So the cost that remains at 20,000/s is mostly that of a tick and of an entry, not of a command.

## Options that were not kept

- **A tick of 10 ms with 8 partitions** took 271, 274 and 267 µs, but raised p50 from 8 to 12 ms and the single-partition p99 from 17-19 to 20 ms. It adds no capacity, since a saturated node has that
  tick anyway. Latency ranks above CPU time, so the shorter tick stays.
- **A profile-guided build** of the old engine, from 30 s of all five nodes, took 455, 468, 470 and 476 µs against 450, 457, 471 and 475. It was not tried on the new one.

**Wrong guess:** that the stages' savings add up. Each saving lowered the nodes' load, which shortened the tick, and part of it went into more ticks.
