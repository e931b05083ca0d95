# Figures of builds before the present one

[Performance](../docs/performance.md) has the current figures. These stood there before, each with its commit. The first section is from a host that took less CPU time
from its runs, so it shows the tail latency better.

## One machine

Built as packaged, on an otherwise idle 32-core AMD EPYC virtual machine with one disk, where an fsync takes 0.2 ms. Five nodes share 10 cores, and the archive is a directory.
The systems ran alternately, and every run passed its checks. Cells list the runs in order.

```sh
taskset -c 12-23 quorate bench --node-cpus 0-9 FLAGS
taskset -c 12-23 bench/peers/run postgres-batched --node-cpus 0-9 --payouts bulk --duration 12s
```

| Flags | System | CPU a claim, µs | p50, ms | p99, ms | Single p99 | Cross p99 |
|---|---|---|---|---|---|---|
| `--rate 20000 --payouts bulk` | `cd92e002` | 313; 313; 309 | 11; 10; 11 | 27; 26; 26 | 23; 20; 22 | 38; 34; 36 |
| | Release `9722a29` | 477; 474; 471 | 23; 19; 16 | 262; 95; 92 | 220; 66; 64 | 527; 161; 153 |
| `--rate 10000 --payouts bulk --partitions 64` | `cd92e002` | 533; 577; 542 | 13; 13; 13 | 31; 35; 33 | 28; 31; 29 | 48; 55; 48 |
| | Release `9722a29` | 896; 885; 876 | 13; 11; 11 | 62; 69; 69 | 43; 54; 54 | 106; 131; 129 |
| `--rate 20000 --duration 20s` | `2ed86772` | 330; 332; 332 | 13; 11; 13 | 29; 27; 29 | 25; 23; 26 | 38; 36; 39 |
| | Release `9722a29` | 475; 465; 466 | 15; 11; 12 | 96; 45; 52 | 72; 29; 36 | 180; 69; 88 |

The first two loads ran side by side, on separate cores. The target, half the release's CPU time, is missed. With 64 partitions the median is higher, since commands wait for a [tick](../docs/internals/architecture.md#the-nodes-tick) of 10 ms. The largest node had 0.9 to 1.0 GiB.

| Search with bulk payouts and trials of 12 s | Highest rate with p99 <= 50 ms | CPU a claim there, µs |
|---|---|---|
| `2ed86772` | 32,000; 35,200; 32,000 | 265; 246; 241 |
| `postgres-batched`, PostgreSQL 18.6 | 18,000; 19,800; 19,800 | 465; 413; 412 |

That is 1.6 to 1.8 times PostgreSQL's rate, against a target of 2. Such short trials postpone some compaction.

| Flags | Result |
|---|---|
| `--rate 140 --partitions 64 --duration 15s` | 1.0 cores in three runs, shortly before `583d2e20`; 0.55 to 0.82 with later builds on four busy cores. The target is 0.6. |
| `--rate 20000 --partitions 1 --payouts bulk --duration 12s`, each node on two cores of its own | A p99 of 31 ms, and of 90 ms at 25,000/s, in one run of `f80aeb0b`. A run of 40 s at 25,000/s was overloaded. |
| `--rate 56000 --payouts bulk --duration 25s` | `ed43f0cc`, beside a second cluster, is overloaded: 32,700; 39,800; 40,500 receipts/s, at a p50 of 9.9; 5.3; 4.8 s and a p99 of 23; 14; 14 s. |
| `--scenario failover --faults kill,kill --rate 15000 --payouts bulk --duration 15s` | The killed leaders' partitions had gaps of 71 and 140 ms, in one run of `b47a1303`. |
| `--scenario outage --duration 10s`, on 24 cores | 2.18 million payouts drain in 265 s, through 52 kills, at 94.6% of the gateway's limit, in one run of `b47a1303` from which the host took CPU time. |

## Fifty million old claims, with an unlimited page cache

| Subject | Result |
|---|---|
| [50 million old claims](../docs/performance.md#history), 15 GB of rows, three nodes on 24 cores, `cd92e002` | 1.11 times the small state's closed-loop rate, in at most 1,609 MiB. A killed node starts in 2.0 s, against 1.3. |
| A rebuild of that state at 17,000 commands a second | 363 MB/s of rows, and p99 rises from 18 to 27 ms. With an earlier build and 25 million claims, it once rose from 19 to 91 ms. |

## Earlier builds on one machine

This section and the following ones precede protocol 3, and have not been measured with today's engine. Here, commit `8082097` had 12 cores.
With `--rate 15000 --providers 1 --cross-partition 1`, its p99 was 41 and 55 ms.

With 5 million members, neither system holds a p99 of 50 ms at 20,000/s. This is one run each of a shortened [steady state](../docs/performance.md#steady-state), which
ends with 3.7 million claims: `--scenario steady --rate 20000 --preload 200000 --steady-duration 3m --dedup-retention 1m`. PostgreSQL had
`max_wal_size=4GB`, since its five servers share the disk.

| System | p99 by minute, ms | CPU a claim, µs | Disk writes, MB/s | Largest node |
|---|---|---|---|---|
| Quorate | 61; 72; 81 | 578 | 222 | 1,603 MiB |
| `postgres-batched` | 172; 7,930; 13,025 | 420 | 534 | |

This [scenario](../docs/performance.md#scenarios) ran once, with the nodes on 24 cores, at `8cd2ddc` with `682af5c` and `2edb965` applied. Its read cache had 448 MiB.

| Flags | Result |
|---|---|
| `--scenario state --nodes 3 --members 3100000 --max-lines 1 --payouts pause --rate 3000 --duration 20s` | 0.71; 0.72; 1.09 times a small partition's rate, in at most 1,481 MiB. A rebuild of 1.6 GB takes 20 s and raises p99 by 31%; a restart takes 3.3 s. The run was stopped before its checks ended. |

Single requests to an idle cluster, at `8455b1e` with the three commits up to `ed7ff4f` applied: p50 in ms, in the slower of two runs of [these benchmarks](../docs/performance.md#other-benchmarks).

| Request | HTTP | TypeScript | Command line |
|---|---|---|---|
| Claim of 1 line; of 999 | 2.7; 4.1 | 3.0; 6.1 | 32; 37 |
| Strong read; session read | 2.0; 1.1 | 1.8; 0.9 | 30; 30 |
| Page of 10 claims; of 1,000 | 1.9; 6.2 | 2.0; 12 | 31; 37 |
| Proof | 2.9 | 2.7 | 28 |

In those runs, `submit --file` took 8.6 s for 200,000 claims, a replay 1.1 s for 124,000 leaves, and a node's start 0.4 to 1.0 s. `module build` took
1.7 s after an edit, and 13 s with an empty Go cache. Beside 25,000 commands a second, a strong read takes about as long as a claim: 8 to 10 ms.

## Calls, reference tables and the change feed

Commit `b4fad02` on the same kind of machine: ranges over three runs of [these benchmarks](../docs/performance.md#other-benchmarks), which ran side by side on separate cores.

| Subject | Small | Large |
|---|---|---|
| CPU time of one [call](../docs/modules/calls.md), on each replica | 32 bytes: 2.5 to 3.9 µs | 256 KiB: 290 to 510 µs |
| A claim's apply time with [fees in a reference table](../docs/modules/reference-tables.md), over that with compiled fees | 30 rows: 1.05 to 1.07 | 20,000 rows: 1.07 to 1.12 |
| The longest entry of a `set_fees` of that size, with 8 partitions; with 64 | 0.6 to 0.8 ms; 0.7 to 1.4 ms | 64 to 81 ms; 70 to 276 ms |
| The heap that it leaves in use, with 8 partitions | 1.8 MB | 27 MB |
| [Feed](../docs/reference/feed.md) records a second from one partition over HTTP, recent or from a directory archive | 1.6 KB each: 60,000 to 75,000 | 96 KB each: 290 to 640‡ |
| The same with the Go client | 41,000 to 46,000 | 260 to 520‡ |
| Exported rows a second with the Go client | 179,000 to 191,000 | |

‡ An earlier build, on a busy machine. From an S3 archive, one rough sample gave only 600 small records a second.
The claims example as three modules takes 1.35 to 1.42 times the linked module's apply time.

## Five machines

Commit `503f691` on five 8-core AMD EPYC virtual machines, with 64 partitions, TLS and bulk payout calls, at 25,000 operations a second
([commands](../docs/performance.md#several-machines)). A round trip takes 2 to 7 ms through tunnels that use the machines' own cores, and an fsync 0.2 to 0.5 ms. The machines' speed
varies by up to a factor of two. Cells list alternating runs of 60 s, in ms. All passed their checks. `10794c2` has only single payout calls.

| Workload | System | Single p50 | Single p99 | Cross p99 | Strong read p99 |
|---|---|---|---|---|---|
| Standard | Quorate | 14; 14; 15 | 31; 35; 31 | 67; 75; 62 | |
| | Release `10794c2` | 20; 24; 24 | 56; 57; 62 | 116; 118; 126 | |
| | The floor | 6.0; 8.2; 5.6 | 15; 20; 20 | 32; 36; 39 | |
| `--reads 0.8` | Quorate | 13; 11; 9.1 | 50; 36; 15 | 105; 79; 36 | 49; 34; 14 |
| | Release `10794c2` | 15; 17; 16 | 32; 68; 96 | 73; 142; 191 | 20; 47; 67 |
| `--hot-provider 0.2` | Quorate | 18; 13; 14 | 46; 113; 33 | 87; 250; 83 | |

A [rebuild](../docs/internals/recovery.md#throttling) at that rate on a large state has not been measured with this build, and **both runs of earlier builds failed**.
At `8082097`, with 30 million claims, a minute's p99 reached 112 s, gaps 19 s, and 59 of 64 partitions had arrived after 10 minutes. At `503f691`, with 45 million, 3 had arrived after 9 minutes, and two
other nodes' disks were full. Their traced causes have since been fixed. On one machine, a node with an empty disk received 160 MB over a link of
4 MiB/s in 41 and 42 s, while its four peers were paused in turn for 1 s in every 2.

## 300 machines

Commit `941d42f` on 300 two-core machines of the same kind in three zones, with five generators and three stubs. One run of 670 s offered 25,000 commands and
1,315 strong reads a second, and repeated each period three times. No command failed, and the generators' checks and `quorate check` passed. Times are in ms;
a fault's cell is its worst interval of 5 s.

| Period | Single p99 | Cross p99 | p99 on partitions that kept their leader | Longest gap |
|---|---|---|---|---|
| The floor, once; range over the generators | 15 to 21 | 31 to 35 | | |
| No fault, 67 s; p50 is 8 to 9 | 28; 28; 28 | 48; 50; 51 | | 50; 54; 94 |
| The leaders of the seven busiest partitions are killed | 49; 52; 48 | 83; 92; 87 | 27; 29; 30 | 115; 171; 147 |
| They return and lead again | 108; 108; 120 | 161; 194; 179 | 29; 29; 32 | 82; 243; 144 |
| A zone is cut off | 316; 309; 539 | 377; 415; 625 | 40; 45; 46 | 447; 709; 820 |
| The busiest leader's process restarts meanwhile | 1,661; 4,219; 34 | 1,889; 3,775; 59 | 36; 34; 36 | 1,857; 3,840; 59 |
| A deployment, in 33 to 45 s | 57; 59; 71 | 96; 93; 110 | | 120; 73; 86 |
| A rolling restart of all nodes, in 19 to 23 s | 286; 612; 292 | 709; 779; 637 | | 336; 502; 371 |

Higher rates, for 60 s each with `--provider-skew 0.5`:

| Commands a second | p50 | Single p99 | Cross p99 | Payouts waiting at the end |
|---|---|---|---|---|
| 50,000 | 12 | 44 | 87 | 13,000 |
| 100,000 | 19 | 67 | 142 | 19,000 |
| 250,000 | 36 | 469 | 1,892 | 1.1 million |

## Comparisons of commits

[One machine](../docs/performance.md#one-machine), where "Quorate" is `b063bac7`. The builds ran alternately, and the host took 4%, 4% and 26% of the CPU time from the three rounds.

| Flags | System | CPU a claim, µs | p50, ms | Single p99 | Cross p99 |
|---|---|---|---|---|---|
| `--rate 20000 --payouts bulk` | Quorate | 372; 314; 480 | 25; 12; 11,000 | 721; 57; 36,000 | 1,001; 103; 37,000 |
| | Release `9722a29` | 463; 468; timeout | 51; 22 | 1,800; 5,906 | 2,290; 6,443 |
| `--rate 10000 --payouts bulk --partitions 64` | Quorate | 689; 562; 665 | 22; 14; 463 | 144; 50; 3,441 | 270; 88; 4,231 |
| | Release `9722a29` | 861; 833; 743 | 28; 15; 614 | 163; 156; 37,000 | 403; 370; 15,000 |
| `--rate 20000` | Quorate | 353; 375; 466 | 15; 54; 12,000 | 31; 425; 29,000 | 51; 610; 29,000 |
| | Release `9722a29` | 469; 479; 611 | 28; 321; 15,000 | 105; 34,000; 89,000 | 243; 35,000; 90,000 |
| `--rate 5000 --duration 15s` | Quorate | 645; 727; 858 | 7; 8; 56 | 13; 16; 137 | 20; 27; 235 |
| | The first version, `65dad41` | 1,737; 1,760; 1,237 | 3; 5; 112 | 16; 26; 514 | 39; 61; 920 |

[Fifteen machines](../docs/performance.md#fifteen-machines-in-three-regions). Each run had other machines, on overcommitted hosts, so the differences are not those of the commits. Times are in ms, and each p99 is single, then cross.

| | `96d24372` | `b4ce5358`† | `e02ad74c` |
|---|---|---|---|
| Cores of a node lost to the host | 0.3 to 2.9 | 0.1 to 1.5 | 0.2 to 4.4 |
| The floor's p99, before and after | 64-85, 112-135 | 42-61, 77-94 | 127-152, 205-240 |
| Normal: single p50; p99 | 52; 197, 257 | 40; 78, 132 | 65; 663, 762 |
| Without a: p99; longest gap | 263, 435; 954 | 216, 339; 1,291 | 1,680, 1,608; 922 |
| a returns: p99; longest gap | 591, 657; 576 | 189, 292; 318 | 641, 716; 265 |
| A leading node is killed and wiped: p99; rebuilt in | 168, 294; 22 s | 107, 207; 18 s | 541, 688; 38 s |
| Rolling restart: p99; longest gap; duration | 118, 221; 270; 96 s | 90, 171; 167; 86 s | 185, 295; 304; 112 s |
| Restore of all nodes: history rolled forward; duration until ready | 143 s; 164 s | | 23 s; 107 s |
| Payment hold after it | 150 s, under load for 40 s | | 86 s |

† With an experimental window of entries in flight, which was not kept.

## Before the work on the tail

### Earlier: One machine

Commit `b063bac7`, built as packaged, on a 32-core AMD EPYC virtual machine with one disk, where an fsync takes 0.2 ms. Five nodes share 10 cores, and the archive is a directory.
Two clusters ran at a time on separate cores, and every finished run passed its checks. Cells list the runs in order.
**The host took 4%, 4% and 26% of the machine's CPU time from the three rounds**, which raised every p99 and overloaded the nodes in the third. [Quieter runs](superseded-figures.md#one-machine) of an earlier commit had a p99 of 27 ms in the first row.

```sh
taskset -c 10-15 quorate bench --node-cpus 0-9 FLAGS
taskset -c 12-23 bench/peers/run postgres-batched --node-cpus 0-9 --payouts bulk --duration 12s
```

| Flags | CPU a claim, µs | p50, ms | Single p99 | Cross p99 |
|---|---|---|---|---|
| `--rate 20000 --payouts bulk` | 372; 314; 480 | 25; 12; 11,000 | 721; 57; 36,000 | 1,001; 103; 37,000 |
| `--rate 10000 --payouts bulk --partitions 64` | 689; 562; 665 | 22; 14; 463 | 144; 50; 3,441 | 270; 88; 4,231 |
| `--rate 20000` | 353; 375; 466 | 15; 54; 12,000 | 31; 425; 29,000 | 51; 610; 29,000 |
| `--rate 5000 --duration 15s` | 645; 727; 858 | 7; 8; 56 | 13; 16; 137 | 20; 27; 235 |

The target, half the CPU time of [release `9722a29`](superseded-figures.md#comparisons-of-commits), which took about 465 µs in the first row, is missed. The largest node had 0.7 to 1.2 GiB. At 140 claims a second, 64 partitions use 0.7; 0.8; 1.2 cores, against a target of 0.6.
At 700 commands a second, on 4,000 members and with payouts queued, [Restate](../docs/performance.md#peers) takes 12,620; 12,517; 12,370 µs a claim, with a p99 of 120; 131; 293 ms.

### Earlier: Cost of output commit

A payout waits for the archive. In the first two rounds above at 20,000/s, the time from its receipt to its gateway call had a p50 of 1.0 to 1.3 s, a p99 of 1.6 to 2.6 s, and a maximum of 2.9 s.
With 64 partitions, the p50 was 2.2 to 3.2 s, the p99 4.2 and 11.8 s, and the maximum 12.7 s. At 140 claims a second the p99 is 12.5 s.

### Earlier: Three regions

Commit `9280488b` on that machine, with emulated round trips of 25 ms (a-b), 45 ms (a-c) and 65 ms (b-c). Region a goes silent with its archive location, and returns; each period lasts 60 s.
The host took 12%, 0% and 6% of the CPU time from the three runs. All passed their checks. Times are in ms.

```sh
taskset -c 25-31 quorate bench --scenario region --nodes 9 --node-cpus 0-23 --rate 10000 --payouts bulk --members 300000
```

| Period | Single p99 | Cross p99 | Longest gap | Payout p99 | Single and cross p99 with the client's round trip from a, b and c, in the second run |
|---|---|---|---|---|---|
| Normal | 154; 40; 67 | 268; 76; 122 | 231; 117; 119 | 7,700; 7,600; 7,800 | 40 and 76, 66 and 101, 86 and 121 |
| Without a | 85; 82; 84 | 165; 160; 164 | 590; 572; 583 | 5,600; 5,400; 5,300 | None, 81 and 161, 148 and 226 |
| a returns | 93; 81; 88 | 215; 158; 165 | 728; 650; 477 | 5,600; 4,600; 4,500 | 106 and 181, 84 and 160, 146 and 221 |

The targets are a p99 of 45 and 110 ms, 85 and 220 ms without a, and gaps of 600 ms at the loss and 150 ms at the return. The first holds only in the undisturbed run. The last is missed here; these runs precede a fix of the return's handover, which two runs of the next table have.
A claim sends 2,300 bytes between regions, and archives another 750 there.

### Earlier: Fifteen machines in three regions

Five 8-core AMD EPYC virtual machines in each region, with 64 partitions, TLS, bulk payouts and a SeaweedFS archive location in each region. Two generators offered 50,000 commands a second on 600,000 members; they and the stub were
outside the regions, 2 to 4 ms from every node. Idle round trips were 25, 45 and 65 ms, through tunnels that use the machines' own cores, and an fsync took 0.1 to 0.5 ms.

Cells are ranges over [three runs](superseded-figures.md#comparisons-of-commits), each on other machines and **overcommitted hosts**, which took 0.1 to 4.4 cores of a node. The best had an experimental window of entries in flight, which was not kept. Every run held the rate, no command failed, and all answers and payouts passed their checks.
Region a is cut off for 60 s with its archive location. Times are in ms.

| Period | Single p99 | Cross p99 | Longest gap | Duration |
|---|---|---|---|---|
| The floor, before and after | 42 to 152 | 77 to 240 | | |
| Normal, with a single p50 of 40 to 65 | 78 to 663 | 132 to 762 | | |
| Without a | 216 to 1,680 | 339 to 1,608 | 922 to 1,291 | |
| a returns | 189 to 641 | 292 to 716 | 265 to 576 | |
| A leading node is killed, wiped and rebuilt | 107 to 541 | 207 to 688 | | 18 to 38 s |
| Rolling restart | 90 to 185 | 171 to 295 | 167 to 304 | 86 to 112 s |
| Restore of all nodes until ready, with 23 and 143 s of history rolled forward | | | | 107 and 164 s |

**The p99 misses its target of 1.3 times the floor's**, at 1.6 to 5 times its mean. It follows the leaders' machines: in one run, it was 72 ms on one that its host left alone. The gap at the loss was within its target of 1 s in two of these runs.
A fourth loss, on the last restored cluster, had a gap of 2,089 ms and a single p99 of 6.2 s, and 878 ms at the return, where the target is 150. Both restores kept all 64 audit roots; they followed the load, with 17 to 19 million claims.
The payment hold has not been timed at this rate since matching became resumable. A leading node's process used 2 to 4 cores, and at most 1.5 GiB.
