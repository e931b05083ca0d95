# Two optimizations that went, and two that stayed

## Problem

Four mechanisms had been kept on gains within the spread of their runs, or on timings from four busy cores. Each adds states that a split of a partition
would have to handle. Each was removed in a commit of its own on top of the fifth release, and timed against its parent on an otherwise idle 32-core EPYC virtual machine.
Variants ran at the same time, on disjoint cores that they took in turn, unless "side by side" says that they shared the cores. Cells list the runs, and every run passed its checks.

## Removed: a follower makes a busy leader's gateway calls

Three nodes had two cores each, so that the leading one was busy and the others were not: `--nodes 3 --replicas 3 --round-trips 1ms,1ms,1ms --members 10000 --providers 4000`, with single calls.

| Load | | CPU a claim, µs | p99, ms |
|---|---|---|---|
| One partition, 12,000/s, on a host that took 7% of the time | With | 247; 258; 249 | 38; 38; 39 |
| | Without | 246; 237; 243 | 86; 39; 84 |
| Two partitions, 15,000/s, on a quiet host | With | 248; 254; 243 | 68; 71; 103 |
| | Without | 250; 244; 248 | 63; 48; 74 |

The p99 favors each variant once. Only the first series confirmed, from the metric, that the leader had a delegate. A gateway with a `bulk_url` was never delegated, and saves more.
Delegation made every rule about a send hold on two nodes, so it goes.

A leader of the fifth release selects only a follower that answers its poll. If its delegate restarts with a later build, that looks like any lost delegate, and it looks the sends up.

## Removed: a follower writes a busy leader's segments

| Load | | CPU a claim, µs | Result |
|---|---|---|---|
| As above with two partitions and bulk payouts, 21,000/s | With | 192 to 200 | p99 147; 112; 122; 103; 145; 111 |
| | Without | 191 to 202 | p99 124; 114; 136; 110; 120; 178 |
| One saturated partition, three nodes on eight cores | With | 210; 220; 220 | 22,261; 20,686; 19,476 receipts/s |
| | Without | 199; 221; 227 | 22,366; 20,694; 20,410 |

With single calls on one partition, the runs without both delegations had the worst p99: 113; 171; 58. The leader compresses its segments beside its apply loop, for about 5 µs a local claim,
so only a leader without any idle core gains. That is for the placement of leaders to prevent. A follower now refuses an old leader's request at once.

## Kept: the Go client sends for the node's tick

| Side by side, five nodes at 6,000/s each | CPU a claim, µs | p50, ms | p99, ms |
|---|---|---|---|
| With | 680; 626; 622 | 26; 19; 18 | 100; 50; 52 |
| Without | 710; 653; 653 | 24; 16; 16 | 96; 49; 52 |

It saves 4.2% to 4.7% in every round, and equal builds differ by about 1% side by side. The 2 ms at the median do not reach the p99. On saturated cores it saved 0.5% to 3%.
It is 96 lines in the client, and no state of a partition.

## Kept: parallel workers

Receipts a second of one saturated partition, with `--partitions 1 --cross-partition 0 --providers 4000 --payouts bulk`:

| Load | With | Without | CPU a claim with; without, µs |
|---|---|---|---|
| Zipf 0.99, one node on six cores | 27,602; 28,990; 27,618 | 25,372; 24,616; 24,904 | 76; 59 |
| Zipf 0.99, three nodes on eight cores | 22,366; 20,694; 20,410 | 19,901; 18,895; 18,445 | 216; 163 |
| One provider has 83%, one node on six cores | 23,504; 26,261; 24,976 | 23,582; 27,344; 24,748 | 61; 60 |

Workers carry 9% to 18% more in all six pairs without a hot entity, for 30% more CPU time, which they take only while the partition is saturated. With a hot entity the replica times both modes, and stays serial.
A partition whose hot entity is striped is the first case.

## Wrong guess

That serial execution always wins, as it did in [all six earlier pairs](hot-partition.md#3-workers). Those shared four cores with their generator, so the workers had no core to run on.
