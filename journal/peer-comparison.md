# Comparison with 10794c2 and PostgreSQL on 12 cores

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/peer-comparison.md` shows describe commit 9f5161b, which was reverted.

The targets for rate, CPU and latency are ratios to PostgreSQL with a batching client, on the same cores in the same run.
This file lists every run of that comparison. None is the steady state: the state is small, and the trials are short.

## Method

- A quiet 32-core AMD EPYC virtual machine with 125 GiB and one disk. 48 GiB of memory was written once beforehand.
- Five servers share cores 0-11. The generator and the gateway stub have cores 12-23. One system runs at a time.
- Quorate has 8 partitions and 5 replicas. Both commits are built as packaged (`CGO_ENABLED=0`, Go 1.26.8), and each is measured by
  its own `quorate bench`. The peer is `postgres-batched` (PostgreSQL 18.6), from the newer commit's `bench/peers`.
- The standard workload, with a new cluster and a random seed for each run. Payouts are delivered.
- Two uncommitted edits, both outside the servers: the search of 10794c2 rises by 10% instead of doubling, as the newer one does,
  and `bench/peers/compare.go` prints its whole result as JSON.

## Highest rate with p99 <= 50 ms, in trials of 8 s

Commit `fc2fc84`. A search with trials of 60 s did not fit into the time, so these rates probably overstate what holds for a minute.
CPU family 25; fsync p50 0.14 to 0.28 ms, p99 0.26 to 0.42 ms; HTTP round trip p50 0.21 to 0.25 ms, p99 0.30 to 0.45 ms.
Steal time was at most 0.1%.

```sh
FLAGS="--node-cpus 0-11 --duration 8s --warmup 1s --payouts deliver"    # or bulk
taskset -c 12-23 quorate bench --json $FLAGS --start-rate RATE
taskset -c 12-23 peers compare postgres-batched --runs 1 $FLAGS --peer-start-rate RATE
```

The three systems with `deliver` ran alternately, and then the two with `bulk`. Each cell lists the three runs in order, with the median in bold.

| System | Payouts | Commands/s offered | Claims/s | p99, ms | CPU a claim, µs |
|---|---|---|---|---|---|
| 10794c2 | `deliver` | 22,869; 26,353; **24,255** | 22,245; 25,489; **23,611** | 42; 42; 48 | 472; 415; **453** |
| fc2fc84 | `deliver` | **28,600**; 26,000; 28,600 | **27,716**; 25,181; 27,765 | 42; 32; 46 | 387; 411; **394** |
| `postgres-batched` | `deliver` | 26,620; 26,620; **26,620** | 25,669; 25,809; **25,705** | 24; 41; 28 | 390; 410; **392** |
| fc2fc84 | `bulk` | 33,880; **32,340**; 32,340 | 32,909; **31,380**; 31,313 | 44; 50; 39 | 325; 346; **339** |
| `postgres-batched` | `bulk` | **27,830**; 27,830; 27,830 | **27,030**; 27,052; 27,007 | 48; 50; 22 | **358**; 358; 355 |

| fc2fc84 over | Claims/s, medians | Worst pair of runs | CPU a claim, medians | Worst pair of runs |
|---|---|---|---|---|
| 10794c2, `deliver` | 1.17 | 0.99 | 0.87 | 0.99 |
| `postgres-batched`, `deliver` | 1.08 | 0.98 | 1.01 | 1.01 |
| `postgres-batched`, `bulk` | 1.16 | 1.16 | 0.95 | 0.97 |

The targets of twice the peer's rate and 200 µs a claim are missed. With `deliver`, the rates of fc2fc84 overlap those of both other
systems, and the search resolves only 5%. With `bulk`, every run is above the peer's. CPU a claim falls as the rate rises, so most of the
gain over 10794c2 in that column comes from the higher rate: near 26,000/s, fc2fc84 used 408 to 419 µs, and 10794c2 used 415 and 435 µs.

All 15 runs passed their checks, and no attempt was refused or failed. Every trial, as commands/s offered: p50/p99 in ms, CPU a claim in µs:

```
10794c2 deliver  1  18000: 7.4/25.4 550   19800: 7.5/26.0 507   21780: 11.3/48.5 498  23958: 14.0/54.5 463  22869: 11.7/42.4 472
                 2  18000: 6.6/21.8 527   19800: 7.5/27.1 514   21780: 10.3/41.5 498  23958: 9.8/36.6 448   26353: 11.3/41.8 415
                    28988: 14.7/54.2 387  27670: 14.8/58.0 407
                 3  21000: 8.0/28.0 482   23100: 10.4/39.4 462  25410: 13.5/51.0 435  24255: 13.4/48.2 453
fc2fc84 deliver  1  26000: 9.9/36.6 419   28600: 10.5/41.8 387  31460: 14.3/65.0 362  30030: 13.7/58.4 379
                 2  26000: 8.3/31.8 411   28600: 17.2/81.8 399  27300: 18.2/81.9 421
                 3  26000: 8.5/33.6 408   28600: 11.8/46.4 394  31460: 28.0/119.6 378 30030: 17.2/106.2 385
peer deliver     1  22000: 5.4/19.9 443   24200: 6.2/36.7 414   26620: 7.3/23.6 390   29282: 14.8/54.8 362  27951: 15.3/57.9 374
                 2  22000: 6.3/22.8 453   24200: 8.9/26.9 428   26620: 14.6/41.0 410  29282: 34.0/81.2 371  27951: 27.2/73.3 382
                 3  22000: 5.9/20.3 446   24200: 6.7/22.2 421   26620: 7.8/27.8 392   29282: 18.3/67.3 357  27951: 17.0/63.0 371
fc2fc84 bulk     1  28000: 7.2/26.4 356   30800: 8.2/30.9 341   33880: 10.7/44.2 325  37268: 13.8/67.0 305  35574: 17.6/82.0 324
                 2  28000: 7.8/28.7 368   30800: 9.3/36.5 354   33880: 11.1/51.1 328  32340: 11.7/49.5 346
                 3  28000: 7.2/25.8 359   30800: 8.8/33.8 350   33880: 14.8/63.3 339  32340: 9.4/38.8 339
peer bulk        1  23000: 5.3/18.5 397   25300: 7.1/34.7 382   27830: 8.8/48.0 358   30613: 19.7/60.8 323  29221: 18.5/62.1 337
                 2  23000: 4.9/18.0 394   25300: 6.2/20.7 378   27830: 7.6/49.5 358   30613: 17.3/112.8 317 29221: 13.2/59.0 329
                 3  23000: 5.6/19.6 408   25300: 6.6/20.7 385   27830: 7.2/22.2 355   30613: 13.8/61.8 313  29221: 12.9/57.8 329
```

The first rate differs between the systems, so they reached a given rate with different amounts of state. In all three, the last trial was
often slower than its rate suggests, which points to a cost that grows with the state. [A later profile](storage-lifetimes.md#the-cost-that-grows-with-the-state) points to compaction.

## Fixed rates, in trials of 60 s

The method is the one above, with `--rate`, and with 40 or 80 GiB written beforehand. Each block ran in this order on a new machine of CPU family 25.
Latencies are p50/p99 in ms. All runs passed their checks. From the second block on, a probe also synced 4 KiB five times a second.

```
                          all          single       cross        µs    refused    steal %
10794c2 25000             21.0/91.9    20.0/57.2    57.4/131.5   438   2,427      1.1
676382d 25000             532/43188    477/43156    1408/43287   479   1,234,146  13.1   20,994 claims/s
peer    25000             253/951                                407              3.6    141,949 payouts behind
676382d 25000 bulk        14.8/67.3    14.1/45.6    39.8/110.1   433   0          0.6
peer    25000 bulk        17.1/62.2                              378              1.2
floor   25000                          1.4/2.9      3.6/6.4                       1.1

8cd2ddc 25000             10.6/46.1    10.1/31.0    27.7/75.6    442   0          0.0    with 682af5c and 2edb965
10794c2 25000             10.6/40.9    10.2/24.5    28.7/57.6    430   0          0.0

8455b1e 25000             17.3/85.1    16.4/57.2    47.9/143.6   455   0          0.1    with those and ed7ff4f

10794c2 25000             22.5/152.3   21.4/134.9   61.7/196.0   443   17,326     0.9
8082097 25000             21.8/172.3   20.2/131.7   58.2/323.3   455   1,567      0.5
peer    25000             12.3/61.2                              411              0.0
8082097 25000 bulk        8.2/33.0     7.9/22.8     20.8/52.2    419   0          0.0
peer    25000 bulk        7.5/50.8                               379              0.0
floor   25000                          1.1/1.8      3.0/4.1                       0.0
10794c2 25000             12.3/46.7    11.8/27.6    33.2/64.5    439   0          0.0
8082097 25000             9.8/42.8     9.4/29.0     25.8/71.9    442   0          0.0
peer    25000             9.4/64.2                               410              0.0
8082097 25000 bulk        7.5/30.0     7.2/20.4     18.8/46.9    407   0          0.0
peer    25000 bulk        3244/5456                              390              4.9    22,287 claims/s
floor   25000                          2.1/6.3      5.5/13.1                      6.2
10794c2 25000             29.6/218.2   28.4/216.8   81.9/228.9   437   38,589     3.0
8082097 25000             24.9/132.4   23.4/100.7   69.6/230.3   454   26         1.2
peer    25000             42.8/245.2                             423              0.8    117,099 payouts behind
8082097 25000 bulk        18.6/95.6    17.6/68.2    50.9/159.0   447   0          0.6
peer    25000 bulk        20.1/127.2                             395              0.3
floor   25000                          1.2/2.2      3.3/4.9                       0.3

8082097 10000, 64 parts   6.8/25.1     6.6/14.4     18.6/35.0    904   0          0.0
                          6.8/28.8     6.5/22.0     18.4/56.4    883   0          0.0
                          7.6/33.4     7.3/26.1     20.7/65.6    940   0          0.1
one provider 15000                                  20.3/41.2    619   0          0.0
             17500                                  771/21529    677   1,396,378  0.0    14,737 claims/s
             15000                                  21.8/55.0    639   0          0.0
8082097 140               1.7/5.0      1.7/3.0      3.9/6.5      6467  0          0.0    10794c2 beside it: 2.2/6.4, 10,795 µs
                          1.9/43.5     1.9/44.9     4.4/23.8     6891  0          0.2    2.5/54.5, 11,364 µs; one sync took 174 ms
                          2.1/5.8      2.0/3.6      4.7/7.6      7487  0          0.8    2.7/7.6, 12,210 µs
8082097 27500             17.4/111.6   16.4/84.7    46.7/214.8   420   45         0.1
8082097 25000             9.5/43.6     9.0/29.1     24.6/70.0    436   0          0.0
```

| Target | At 8082097 | Result |
|---|---|---|
| A third of the peer's p99 at 25,000/s | 2.8, 0.67 and 0.54 times; only the second pair was undisturbed | Missed |
| Twice the peer's highest rate, at 200 µs | About 25,000/s at 440 µs. The peer missed 50 ms narrowly at that rate. | Missed |
| 500 µs with 64 partitions | 883 to 940 | Missed |
| 0.7 cores at 140 claims/s | 0.87 to 1.01, which is 0.6 times 10794c2 | Missed |
| 25,000/s to one provider | About 15,000/s | Missed |

At 25,000/s the nodes use 10.4 to 11 of 12 cores, and 1% of steal time went with three or four times the p99. So this comparison mostly measures
the host. No search with trials of 60 s was run for any system, and 10794c2 was not run with 64 partitions or one provider.

## Pooled apply loops

The run of `8455b1e` above suggested that the pool of `5068990` had raised the latency. Three builds then ran alternately, for 20 s at 25,000/s, and for
10 s at 10,000/s with 64 partitions and 50,000 members. Cells are p50/p99 in ms, and µs a claim.

| Build | 1 | 2 | 3 | 64 partitions |
|---|---|---|---|---|
| `fcb14be` | 17.0/81, 444 | 14.1/65, 446 | 10.2/41, 428 | 5.8/38, 961 |
| That, with a goroutine for each apply loop | 14.5/65, 446 | 11.9/52, 449 | 9.3/39, 434 | 5.7/29, 1,041 |
| `fcb14be` with `a2900b2`, `a360404` and `8100182` | 13.9/65, 444 | 10.1/40, 437 | 8.5/32, 421 | 6.6/27, 859 |

Nearly every run was faster than the one before, whatever its build, and the order was fixed. So the first three columns do not separate the builds.

## Results of earlier commits

Commit `8082097`, built as packaged, on a 32-core AMD EPYC virtual machine with one disk. An fsync and a loopback round trip each take
0.2 to 0.3 ms. Five nodes with 8 partitions share 12 cores, payouts are delivered, and every run passed its checks. Cells list runs of 60 s in order.

```sh
taskset -c 12-23 quorate bench --node-cpus 0-11 FLAGS
taskset -c 12-23 bench/peers/run postgres-batched --node-cpus 0-11 --payouts deliver FLAGS
```

At `--rate 25000`, Quorate is level with the previous release and with PostgreSQL, and uses about 8% more CPU than PostgreSQL. The systems ran
alternately. They need 9 to 11 of the 12 cores, so the tail grows whenever the host takes CPU time: † marks 0.3% to 6% steal time.

| System | p50, ms | p99, ms | Single p99 | Cross p99 | Refusals | CPU a claim, µs |
|---|---|---|---|---|---|---|
| Quorate | 22†; 9.8; 25† | 172; 43; 132 | 132; 29; 101 | 323; 72; 230 | 1,567; 0; 26 | 455; 442; 454 |
| Release `10794c2` | 23†; 12; 30† | 152; 47; 218 | 135; 28; 217 | 196; 65; 229 | 17,326; 0; 38,589 | 443; 439; 437 |
| `postgres-batched` | 12; 9.4; 43† | 61; 64; 245 | | | | 411; 410; 423 |
| Quorate, `--payouts bulk` | 8.2; 7.5; 19† | 33; 30; 96 | 23; 20; 68 | 52; 47; 159 | 0; 0; 0 | 419; 407; 447 |
| `postgres-batched`, the same | 7.5; 3,244†; 20† | 51; 5,456; 127 | | | | 379; 390; 395 |
| [The floor](../docs/performance.md#the-floor) | 1.1; 2.1†; 1.2† (single) | | 1.8; 6.3; 2.2 | 4.1; 13; 4.9 | | |

| Quorate's flags | Result |
|---|---|
| `--rate 27500` | p99 112 ms in one run, so the highest rate with p99 <= 50 ms is about 25,000/s. |
| `--rate 10000 --partitions 64` | 904; 883; 940 µs a claim, at a p99 of 25; 29; 33 ms |
| `--rate 140` | 0.87; 0.92; 1.01† cores. `10794c2`, at the same time on 12 other cores: 1.4; 1.6; 1.7†. |
| `--rate 15000 --providers 1 --cross-partition 1` | p99 41; 55 ms. At 17,500/s it is overloaded, and settles 14,700 claims/s. |

With 5 million members, neither system holds a p99 of 50 ms at 20,000/s. This is one run each of a shortened [steady state](../docs/performance.md#steady-state), which
ends with 3.7 million claims: `--scenario steady --rate 20000 --preload 200000 --steady-duration 3m --dedup-retention 1m`. PostgreSQL had
`max_wal_size=4GB`, since its five servers share the disk.

| System | p99 by minute, ms | CPU a claim, µs | Disk writes, MB/s | Largest node |
|---|---|---|---|---|
| Quorate | 61; 72; 81 | 578 | 222 | 1,603 MiB |
| `postgres-batched` | 172; 7,930; 13,025 | 420 | 534 | |

These [scenarios](../docs/performance.md#scenarios) ran once, with the nodes on 24 cores, at `8cd2ddc` with `682af5c` and `2edb965` applied. Its read cache had 448 MiB.

| Flags | Result |
|---|---|
| `--scenario outage --duration 10s` | 2.18 million payouts drain in 260 s, through 51 kills, at 95.8% of the gateway's limit. Each minute's peak memory is 905 to 974 MiB. |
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

## The runs at c438c75

[The manual](../docs/performance.md#one-machine) has every run. The standard workload and the highest rates ran on one machine, and all else on a second.
A search with trials of 60 s did not fit, so each system had a fixed number of runs: six, and three for the release.

| Runs at 25,000/s | Steal time, % | Failed attempts | Payouts behind at the end |
|---|---|---|---|
| c438c75 | 0.0; 7.8; 1.3 | 0; 536,825; 21 | 725; 126,846; 1,265 |
| 10794c2 | 0.0; 1.3; 3.7 | 0; 552,156; 390,095 | 345; 419; 1,069 |
| Peer | 0.0; 0.0; 0.1 | | 1,069; 8,330; 58,648 |
| c438c75, hot provider | 0.5; 0.0; 0.0 | 218,068; 0; 0 | 122,354; 979; 500 |
| Peer, hot provider | 2.5; 0.0; 0.0 | | 65,648; 2,097; 2,428 |

Only the first round of the standard workload was undisturbed for all three, and **there c438c75 was the slowest**: a p99 of 64 ms against 50 and 57. One round does not
separate that from noise. The first run with a hot provider had a p99 of 1.2 s at only 0.5% steal time, and was not traced. With 80% reads the peer's reads fell behind; its read path was not tuned.

Four trials of 50 s, a few commits earlier and without steal time, chose the first rates. With bulk payouts, Quorate's p99 was 55 ms at 30,000/s and 77 at 34,000/s, and the peer's 57 at 25,000/s.
One provider was overloaded at 20,000/s, and settled 16,850 claims/s.

Not run, for lack of time: the steady state, `outage`, `state`, replay, third runs at 140/s and with one provider, and more than one run of the floor with reads or a hot provider.
The release's generator has no `--hot-provider`.
