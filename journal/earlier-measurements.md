# Earlier measurements on one machine

These figures predate protocol 2. Each stands with its commit and the method of that time, when trials lasted 5 to 10 s.
[Performance](../docs/performance.md) has the current figures, and [another page](earlier-cluster-runs.md) the runs on separate machines.

## Throughput against the peers

Quorate misses its throughput and CPU targets. With payouts queued it is level with the best peer, replicated PostgreSQL with a
client that batches claims. It settles 3.1 times as many claims as PostgreSQL with one transaction for each claim, and 2.8 times
as many as at tag `baseline`.

| Target on 12 cores, p99 at most 50 ms | Measured at `832aaa0` | Worst run | Result |
|---|---|---|---|
| 3 times the best peer's rate, payouts queued | 1.03 times: 38,860 claims/s | 1.03 times | Missed |
| A third of the best peer's CPU a claim | 1.01 times: 275 µs | 1.01 times | Missed |
| 2 times the best peer's rate, payouts delivered | 1.05 times: 22,396 claims/s | 0.70 times | Missed |
| 10,000 cross-partition commands/s to one provider, payouts delivered | p99 32 ms | 44 ms | Met |

A ratio divides the two medians; its worst run is the worst pair of consecutive runs. Separate machines are covered in
[Scale](earlier-cluster-runs.md), faults and overload in [Benchmark scenarios](../docs/performance.md#scenarios), and a large state in [Storage](#a-large-partition).

### Method

Measured on commit `832aaa0`, on an otherwise idle 32-core AMD EPYC virtual machine with one disk: fsync p50 0.16 to 0.29 ms,
loopback HTTP round trip p50 0.21 to 0.28 ms. Five nodes share 12 cores; the load generator and the gateway stub have 12 others. Five
replicas, fsync, Wasm and the audit tree are on. Every system gets the open-loop [standard workload](../docs/performance.md#workload) from the same
generator and search, and every run's answers were checked.

```sh
taskset -c 12-23 quorate bench --node-cpus 0-11 --duration 5s --warmup 1s FLAGS
taskset -c 12-23 bench/peers/run PEER --node-cpus 0-11 --duration 5s --warmup 1s FLAGS   # a peer and Quorate alternately, and the ratio
```

- Each cell lists three runs in order, and the median rate is bold. The systems of one table ran alternately.
- In a run marked †, the host's other tenants took 2% to 4.5% of the CPU time (steal time). In the others they took at most 0.6%.
- 48 GiB of memory was written once beforehand, because a virtual machine's first access to a page is slow.
- The p99 limit applies to all commands together. CPU is that of all server processes. Claims/s leaves out the 3% of commands that are retries or reversals.
- A trial lasts only 5 s, and the state is small: at most 1.6 million claims. A rate that passes it may exceed the limit over a longer time:
  the [profiled run](#roofline-of-a-claim) of 15 s at 40,000 commands/s had a p99 of 76 ms.

### Payouts queued

`--payouts pause`. The first rate is `--start-rate`, or `--peer-start-rate` for a peer.

| System | First rate | Claims/s | p99, ms | CPU a claim, µs |
|---|---|---|---|---|
| Quorate, 8 partitions | 32,000 | 38,774; **38,860**; 40,638 | 48; 48; 50 | 277; 275; 265 |
| `postgres-batched` | 26,000 | **37,781**; 37,842; 37,640 | 32; 30; 27 | 273; 271; 268 |
| `postgres` | 10,000 | 12,735; **12,682**; 10,308 † | 16; 12; 23 | 690; 709; 827 |
| Quorate at tag `baseline` (`65dad41`) | 12,000 | **13,842**; 14,184; 12,436 † | 36; 47; 45 | 775; 765; 868 |

The search resolves 5%, so it does not separate the first two systems. Quorate's p99 was 27 to 29 ms for single-partition commands
and 62 to 71 ms for cross-partition ones. Its largest node used 1,013 to 1,017 MiB. It has the longer tail at moderate load,
and degrades more gradually beyond the limit:

| System | Commands/s offered: p99 in ms, range of the three searches |
|---|---|
| Quorate | 32,000: 26–27; 40,000: 48–49; 48,000: 59–75; 64,000: 1,797–2,044 |
| `postgres-batched` | 26,000: 13–16; 39,000: 27–32; 40,625: 259–460; 52,000: 617–1,367 |

### Payouts delivered

`--payouts deliver`

| System | First rate | Claims/s | p99, ms | CPU a claim, µs |
|---|---|---|---|---|
| Quorate, 8 partitions | 19,000 | 20,215; 22,952; **22,396** | 39; 49; 32 | 507; 463; 452 |
| `postgres-batched` | 22,000 | **21,395** †; 21,325; 32,174 | 28; 22; 49 | 454; 449; 338 |

PostgreSQL's median probably understates it. In its first two searches, every trial after the overloaded one at 44,000/s had a p99
above 60 ms, even 3% above the first rate. The third pair had the least steal time, and gives the ratio of 0.70.

### Other configurations

| Quorate's flags | Claims/s | p99, ms | CPU a claim, µs |
|---|---|---|---|
| `--partitions 64 --payouts pause --start-rate 8000` | 9,592; **12,198**; 13,122 | 46; 47; 35 | 1,122; 892; 818 |
| `--partitions 64 --payouts pause --rate 8000` | 7,692; 7,742; 7,828 | 23; 25; 22 | 1,332; 1,337; 1,319 |
| The same at tag `baseline` | 7,751; 7,703; 7,761 | 61; 60; 57 | 1,424; 1,440; 1,431 |
| `--providers 1 --cross-partition 1 --rate 10000 --payouts pause` | 9,669; 9,628; 9,645 | 28; 36; 26 | 925; 942; 897 |
| The same with `--payouts deliver` | 9,735; 9,651; 9,617 | 32; 44; 31 | 843; 866; 815 |

With 64 partitions on five nodes, the highest rate is a third of that with 8: each log entry holds fewer commands.

### Peers

Each peer deduplicates the command, adjudicates it, and stores the member, the claim, a ledger change and a queued payout. None
keeps an audit tree, and only the primary or the client executes the rules. `bench/peers/run` installs them from packages.

| `PEER` | Configuration |
|---|---|
| `postgres` | PostgreSQL 18.6 with four standbys, of which any two flush each commit. One PL/pgSQL call and one transaction a claim, on 64 connections. The ledger is append-only, so it does not net overpayments. |
| `postgres-batched` | The same, but each of 12 connections runs up to 64 waiting claims as one transaction, in one round trip. |
| `postgres-row` | As `postgres`, but it updates the provider's row and nets overpayments, as Quorate does. |
| `etcd` | etcd 3.4.16, five members. One read and one compare-and-swap a claim; append-only ledger. The client's CPU is not counted. |
| `restate` | Restate 1.8.1, five nodes, replication 3, virtual objects in Go. The member and the provider are not updated atomically. |

Only PostgreSQL delivers payouts, through a process on the nodes' cores. The slower peers were measured on commit `226c3d7` with
payouts queued, and not alternately with Quorate. etcd and Restate ran at the same time on separate cores, sharing the disk.

| Peer and flags | Claims/s | p99, ms | CPU a claim, µs |
|---|---|---|---|
| `postgres-row --members 20000` | 5,274 (3,578–5,631) | 9 (6–12) | 1,142 (1,093–1,340) |
| `etcd --members 20000 --providers 10000` | 1,721 (631–1,957) | 20 (17–41) | 3,574 (3,304–6,843) |
| `restate --members 4000 --providers 1000 --p99 500ms` | 1,088 (1,058–1,096) | 414 (404–468) | 9,651 (9,377–10,060) |

### Roofline of a claim

The minimum is computed from the parts, each on a warm core, for batches large enough that the cost of a log entry vanishes. The
measured column divides the 270 µs of one run by the shares of a 10 s CPU profile of all five nodes (`832aaa0`,
`--rate 40000 --duration 15s --payouts pause --profiling`). A stage includes its system calls and allocations.

| Stage | Minimum, µs | Measured, µs | Ratio |
|---|---|---|---|
| Handler in Wasm, with fuel and reset (`go test ./internal/command/modulebuild -bench ClaimsInSandbox`) | 5 × 8 | 78: guest code 31; host calls, codec and reset 47 | 1.9 |
| Storage, ordered and batched (prototype) | 5 × 3 | 63: row reads and writes 33; writing and compacting tables 30 | 4.2 |
| Hashing, Raft and transport (estimate) | 5 × 4 | 51: audit tree, signatures and archive 23; transport 16; log 7; Raft 5 | 2.6 |
| Requests, receipts and output confirmation (estimate) | 10 | 15 | 1.5 |
| Decoding, planning, dedup, transactions and the scrub | Not counted | 45 | |
| Go's scheduler and garbage collector | Not counted | 18 | |
| **Total** | **85, or 141,000 claims/s on 12 cores** | **270** | **3.2** |

| Resource | Count |
|---|---|
| Bytes | A request of about 400 B as JSON goes to four followers and into five logs: under 4 KB a claim, or 160 MB/s at the measured rate. |
| System calls | For each log entry, up to 16 messages (appends, acknowledgements, commit notices and output digests) of a write and a read each. Two of the four followers get several entries at once, and a node merges the messages of its partitions. |
| fsyncs | At most one on each node for each entry, shared by its partitions |
| Round trips | One from the client, then one to commit and one to confirm the output. A cross-partition claim needs three such entries in sequence, and sets the p99. |

The CPU target is 90 µs, a third of `postgres-batched`'s 271 µs, and so only 5 µs above the minimum. Two costs keep it out of reach:

- **Every replica executes every command.** The apply loop alone takes 21 to 22 µs a command on an idle machine (`0ad04cd`,
  `go test ./internal/verify/bench -run '^$' -bench Apply -benchtime 300000x`), or at least 105 µs on five replicas. It is slower when all cores work:
  a load that misses the 1 MiB second-level cache then takes 190 to 575 ns.
- **Each log entry has a fixed cost.** Saved time goes into more and smaller entries, so the nodes use 8 to 11 cores in all of
  Quorate's results on this page, and CPU a claim falls only as batches grow.

[journal/apply-cost.md](apply-cost.md) and [journal/entry-cost.md](entry-cost.md) have the redesigns that were tried for each.

## Scenarios

Each result is one run on a 32-core AMD EPYC virtual machine with one disk, which ran nothing else unless that is
stated. The nodes had 26 cores and the generator and stub 6, with `--warmup 1s --duration 10s`. Every run's checks passed. A run marked
† lost 4% to 6% of its CPU time to the host's other tenants, which raises its latencies.

### failover

[Method](../docs/performance.md#failover).

Commit `bebdce4`, `--duration 6s --fault-duration 3s`. No command failed. With 64 partitions, 25,000 operations a second
saturate this machine.

| Fault | 8 partitions at 25,000/s: longest gap | p99, normal / fault | 64 partitions at 15,000/s: longest gap | p99, normal / fault |
|---|---|---|---|---|
| `kill` † | 156 ms | 78 / 49 ms | 173 ms | 88 / 38 ms |
| `pause` † | 314 ms | 83 / 50 ms | 366 ms | 78 / 31 ms |
| `cut` | 287 ms | 35 / 41 ms | 324 ms | 51 / 32 ms |
| `restart` † | 56 ms | 64 / 59 ms | 88 ms | 80 / 74 ms |

The p99 can fall during a fault, because the failed node leaves its cores to the others. A saturated machine keeps the
[longer election timeout](../docs/internals/recovery.md#leadership): with 64 partitions at 25,000/s on 24 cores (`9b7ff78`), the gap was
182 ms for `kill` and 747 ms for `pause`.

A `slow` leader [hands over](../docs/internals/recovery.md#leadership). With 64 partitions at 25,000/s on 27 cores (`35e6824`, `--members 50000
--duration 2s --fault-duration 3s`), three runs had gaps of 105, 226 and 187 ms, and a p99 of 1.0 to 1.3 times normal.

### overload

[Method](../docs/performance.md#overload).

`--rate 30000`, so 90,000 operations a second, on 8 partitions:

| Commit | p99 at 30,000/s | Goodput | Admitted, p50 / p99 | Refused, p50 / p99 | Memory, first to last quarter |
|---|---|---|---|---|---|
| `9b7ff78`, 24 cores, 4 s | 43 ms | 139% | 33 / 152 ms | 5 / 38 ms | 721 to 768 MiB |
| `bebdce4` †, 6 s | 325 ms | 106% | 64 / 247 ms | 12 / 206 ms | 883 to 917 MiB |

In the second run the rate was already above the capacity. The commits from `ca7a6df` to `05889fe`, and so most of these
results, had an admission target of 45 ms instead of the first release's 30 ms.

### interference

[Method](../docs/performance.md#interference).

Commit `bebdce4` †, `--rate 10000 --duration 5s`. No request of the standard load was refused.

| Beside | Its receipts a second | Standard load, p50 / p99 |
|---|---|---|
| Nothing | | 6.7 / 22.5 ms |
| The batch flood | 12,715 | 12.1 / 46.0 ms |
| 999-line claims | 96 | 8.1 / 29.6 ms |

### outage

[Method](../docs/performance.md#outage).

Commit `0b573a0`, `--rate 15000`, with the nodes on 11 cores and the generator and stub on 3. Every payout was applied once.

| Replies dropped | Payouts | Drain; kills | Calls, of the limit | Payouts, of the limit | Memory: first trial, last trial, drain |
|---|---|---|---|---|---|
| 10% | 2,084,769 | 254 s; 41 | 93.2% | 82.0%; the ceiling is 90% | 799, 1,007, 1,620 MiB |
| None | 710,361 | 81 s; 16 | 90.4% | 87.9% | 803, 894, 1,079 MiB |

Another cluster ran on the other 18 cores while the first backlog was queued. The longest restart took 12.9 s. On a
machine with more than twice as many runnable threads as cores (`0b6ef77`), 2,088,309 payouts without dropped replies
drained at 72.9% of the limit.

### stranded

[Method](../docs/performance.md#stranded).

Three runs on commit `35e6824`, with `--duration 4s` and the nodes on 27 cores: 1,984 to 2,019 transactions a second. They lost 3% to 8%
of their CPU time to the host's other tenants.

| Partition | Locks, most / normal | On ledgers | Leader | Released | Count normal | Unrelated p99: normal / fault / next 2 s | Locked members |
|---|---|---|---|---|---|---|---|
| Busy home | 216 / 142 | 0 | 99 ms | 223 ms | 827 ms | 110 / 80 / 140 ms | 0.07%; 79 ms |
| | 247 / 160 | 0 | 101 ms | 106 ms | 148 ms | 103 / 90 / 125 ms | 0.08%; 88 ms |
| | 199 / 124 | 0 | 72 ms | 168 ms | 523 ms | 76 / 69 / 98 ms | 0.08%; 68 ms |
| Hot provider | 392 / 135 | 0 | 142 ms | 134 ms | 15 ms | 99 / 78 / 126 ms | 0.13%; 76 ms |
| | 347 / 154 | 0 | 98 ms | 283 ms | 625 ms | 106 / 102 / 182 ms | 0.11%; 100 ms |
| | 298 / 129 | 0 | 101 ms | 310 ms | 55 ms | 89 / 91 / 145 ms | 0.09%; 90 ms |

The delayed commands were answered within 1.0 to 1.9 s.

### dedup

[Method](../docs/performance.md#dedup).

Each run offered 24 million commands with payouts queued, and passed its checks. A and B shared the machine with other work.
Other work overloaded C in its first two periods; from the fourth, it had the machine alone.

| Run | Commit | Flags | The nodes' cores | Retention |
|---|---|---|---|---|
| A | `199b310` | `--rate 45000 --nodes 3 --replicas 3 --partitions 16 --reversals 0.9 --max-lines 1` | 15 | 270 s |
| B | `e38ddfb` | The defaults: five replicas and the standard workload | 12 | 485 s |
| C | `e7d8c30` | As B, with `--rate 30000` | 26 | 405 s |

Most commands of run A are rejected reversals, which leave a dedup record and an audit leaf but no row.

| Period | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| A: records, millions | 3.34 | 6.34 | 9.35 | 12.06 | 12.07 | 12.05 | 12.07 | 12.07 |
| A: memory, MiB | 911 | 943 | 943 | 972 | 981 | 1,005 | 1,014 | 1,039 |
| A: disk, MiB | 1,203 | 1,491 | 1,729 | 1,964 | 2,140 | 2,134 | 2,195 | 2,246 |
| A: p99, ms | 39 | 48 | 46 | 38 | 48 | 46 | 40 | 36 |
| B: records, millions | 3.29 | 6.29 | 9.29 | 12.02 | 12.02 | 12.02 | 12.00 | 11.92 |
| B: memory, MiB | 942 | 1,113 | 1,114 | 1,177 | 1,181 | 1,268 | 1,267 | 1,300 |
| B: disk, MiB | 1,768 | 2,506 | 3,368 | 4,322 | 4,786 | 5,537 | 6,000 | 6,630 |
| B: p99, ms | 77 | 96 | 105 | 95 | 178 | 2,013 | 5,853 | 58,917 |
| C: records, millions | 3.13 | 6.21 | 9.33 | 12.05 | 12.08 | 12.05 | 12.05 | 12.05 |
| C: memory, MiB | 1,004 | 1,230 | 1,184 | 1,257 | 1,279 | 1,321 | 1,350 | 1,325 |
| C: p99, ms | 12,567 | 76,284 | 82 | 30 | 35 | 38 | 36 | 41 |

In run A, the p99 during collection was 1.01 times that before it; in C, 1.24 times that of the fourth period.
**Run B missed the target of 2 times:** its capacity fell below the offered rate
([journal](state-memory.md#the-dedup-scenario)). Memory still rose slowly, below the node's [budget](../docs/internals/storage.md#memory).
In each run, retries got their receipt up to the retention and `too_old` after it.

## Time of each interface

Three runs on commit `35e6824`, on a 32-core AMD EPYC virtual machine that ran nothing else: five nodes, 8 partitions, payouts
delivered, no TLS. An fsync took 0.15 ms and a loopback HTTP round trip 0.25 ms (p50). Each cell is the median run, and then the
worst in parentheses.

A strong read at 25,000 operations a second misses its target, a p99 of two round trips and 3 ms, on this machine. It waits for
its partition's apply loop before and after the ReadIndex round.

### Go client

```sh
taskset -c 27-31 quorate bench --node-cpus 0-26 --warmup 1s --members 50000 --duration 8s --scenario interfaces
```

The scenario sends one request at a time, with entities of its own on the hot provider's partition, and checks each answer. It does
so for `--duration` on the idle cluster (about 560 of each request), and again beside the standard workload at `--rate`
(about 180, so that p99 is rough). Times are milliseconds, and include the conversion from and to Go values.

| Request | Idle, p50 | Idle, p99 | Beside 25,000/s, p50 | p99 | A second, with 256 in flight |
|---|---|---|---|---|---|
| Claim of 1 line | 2.2 (2.2) | 4.5 (5.1) | 9.6 (9.6) | 22 (24) | |
| Claim of 999 lines | 3.2 (3.3) | 5.2 (6.1) | 11 (12) | 24 (24) | |
| Proof of a new receipt, fetched and verified | 2.2 (2.2) | 3.5 (3.8) | 4.3 (4.4) | 11 (11) | |
| Strong read of a ledger | 0.8 (0.8) | 1.3 (1.7) | 2.8 (3.0) | 8.9 (11) | 83,800 (83,700) |
| Session read | 0.4 (0.4) | 0.9 (1.0) | 1.6 (1.6) | 5.7 (6.4) | 96,800 (92,000) |
| `list_claims`, 10 claims | 0.9 (0.9) | 1.6 (1.7) | 3.6 (3.9) | 9.9 (9.9) | 17,400 (16,800) |
| `list_claims`, 1,000 claims | 4.3 (4.4) | 6.9 (7.1) | 7.6 (7.7) | 22 (22) | 952 (947) |

The last column is one otherwise idle replica. Its queries and commands share one loop, so a page of 1,000 delays the partition's
commands by about 1 ms.

### Mixes with reads

The same command with `--duration 4s`, and these flags instead of `--scenario`:

| Flags | Strong reads, p50 | p99 | Commands, p50 | p99 |
|---|---|---|---|---|
| `--rate 25000 --reads 0.1` | 2.3 (3.3) | 8.0 (15) | 8.5 (12) | 28 (53) |
| `--rate 100000 --reads 0.9` | 5.9 (6.0) | 16 (18) | 9.8 (11) | 25 (31) |

### HTTP, TypeScript and the CLI

`npm run latency -- 40` in `clients/typescript` interleaves the interfaces on an idle cluster. Times are the p50 of 40 requests, in
milliseconds. HTTP requests go to each node in turn, so most are forwarded.

| Request | curl, new connection | HTTP, kept alive | TypeScript | CLI |
|---|---|---|---|---|
| Claim of 1 line | 2.7 (3.0) | 2.8 (3.1) | 2.8 (3.1) | 25 (27) |
| Claim of 999 lines | 3.6 (4.2) | 3.9 (4.2) | 5.0 (5.6) | 28 (31) |
| Strong read | 1.4 (1.5) | 1.5 (1.6) | 1.5 (1.6) | 23 (25) |
| Session read | 0.7 (0.8) | 0.9 (0.9) | 0.8 (0.9) | 23 (25) |
| `list_claims`, 10 claims | 1.6 (1.8) | 1.7 (1.8) | 1.6 (1.9) | 23 (25) |
| `list_claims`, 1,000 claims | 3.7 (4.1) | 3.9 (4.1) | 7.7 (8.9) | 29 (30) |
| Proof of a new receipt | 2.0 (2.2) | 1.9 (2.0) | 2.3 (2.3) | 22 (24) |
| Offline verification (`audit verify`), 1 line | | | 1.8 (2.0) | 20 (22) |
| Offline verification, 999 lines | | | 7.7 (7.8) | 21 (22) |

curl's figure is its own `time_total`, without its process start. The CLI's includes the process start, which alone takes 13 ms,
so send many requests with [`--file`](../docs/reference/files.md).

### Longer commands

`bench/commands 500000` runs these on a new `quorate dev`, and checks that the ledgers count every claim. The claims have two lines,
and 8% are cross-partition.

| Command | Seconds |
|---|---|
| `dev`, until a new cluster serves | 1.0 (1.0) |
| Node start after `SIGKILL`, until it is ready: empty | 0.31 (0.36) |
| The same after 500,000 claims | 1.1 (1.2) |
| `module build` of a new project, with an empty Go cache | 4.1 (4.3) |
| `module build` after an edit | 0.64 (0.66) |
| First `module build` of the claims module | 1.1 (1.1) |
| `module deploy` of the new project | 1.8 (1.8) |
| `submit --file`, 100 claims | 0.04 (0.04) |
| `submit --file`, 500,000 claims | 17 (21); `submit` itself uses 28 (30) s of CPU |
| The complete job again | 2.7 (3.1) |
| `query --file`, 10,240 ledgers | 0.30 (0.32) |

## Storage

All figures are from a 32-core AMD EPYC virtual machine with ext4 that ran other work too, which lowers rates and raises CPU times and latencies.

### A large partition

```sh
quorate bench --scenario state --nodes 3 --max-lines 1 --payouts pause --rate 3000 --members 3100000
quorate bench --scenario state --nodes 3 --max-lines 1 --payouts pause --rate 3000 --members 31000000 \
  --dedup-retention 20m --load-timeout 18m
```

One run of the [scenario](../docs/performance.md#state) at each size, with three replicas; the checks of both passed. The tables fit the page
cache, and no network limits a snapshot, whose chunks are not compressed.

| Figure | Target | 3.1 million members | 31 million members |
|---|---|---|---|
| Commit; the nodes' cores; load average | | `e38ddfb`; 12; 28 to 51 | `858a9fa`; 8; 8 to 56 |
| Operations loaded, 97% of them claims | | 10.4 million | 6.9 million |
| Dedup IDs: most, and after loading | | 1.4 and 1.0 million | 33 and 11 million |
| Most resident memory of a node | 2,048 MiB | 1,440 MiB | 1,781 MiB |
| Operations a second, three periods | | 16,322 to 17,547 | 6,138 to 6,668 |
| That rate against a partition of 25,000 members | 0.8x | Missed: 0.62x, 0.69x, 0.74x | Missed: 0.37x, 0.31x, 0.33x |
| Rebuild of a wiped replica: its size and time | | 1,342 MB in 17.5 s | 2,021 MB in 41.3 s |
| That size over that time | 50 MB/s | 77 MB/s | Missed: 49 MB/s |
| p99 during it, against before it | 2x | 1.75x: 28 ms | Missed: 2.6x, 82 ms |
| From a restart after `SIGKILL` until the replica is current | | 2.6 s | 2.2 s |

The read cache holds 3.1 million members, and about a tenth of 31 million.

### A claim's rows

```sh
go test ./internal/protocol/storage -run '^$' -cpu 8 -bench Claim -benchtime 3000000x
```

CPU time of one replica's reads, writes and compactions, on 8 cores beside other work:

| State | Commit | CPU a claim | Pebble reads a claim |
|---|---|---|---|
| 8 groups, 200,000 members (three runs) | `40bcef3` | 21.2 to 21.7 µs | 0.005 |
| 1 group, 3.1 million members (one run) | `c6e81f3` | 28.8 µs | 0.03 |

### Opening a store

Verifying 400 MB of cached tables took about 0.7 s on two cores.

### The log

```sh
go test ./internal/protocol/storage -run '^$' -cpu 3 -bench Append -count 3
```

On commit `4cf4edd`, at a load average of about 70:

| Groups, each with one 1 KiB append in flight | Appends a sync | Write and sync | CPU an append (three runs) |
|---|---|---|---|
| 1 | 1 | 539 to 707 µs | 186 to 204 µs |
| 8 | 3.5 | 400 to 468 µs | 59 to 67 µs |
| 64 | 30 | 709 to 776 µs | 13 to 16 µs |

## Sandbox

`go test ./internal/process/sandbox -run '^$' -bench . -benchtime 0.5s`, with the claims module and rows in a map. Ranges of three runs on
commit `35e6824`, on a 32-core AMD EPYC VM that ran nothing else.

| Operation | Time | Fuel |
|---|---|---|
| `submit_claim`, 1 line, with reset | 5.2 to 5.8 µs | 113,000 |
| 5 lines | 5.7 to 7.0 µs | 120,000 |
| 999 lines | 174 to 181 µs | 2,083,000 |
| Invocation ended by a host error | 7.7 to 9.0 µs | |
| Load, compiling on 8 cores | 0.31 to 0.37 s | |
| Load from the cache | 0.15 to 0.17 s | |

## Effect delivery

`go test ./internal/protocol/executor -run '^$' -bench SimulatedDrain -benchtime 1x` drains 2 million payouts in simulated
time, with the real executors and a modelled log. They are spread over 64 partitions by Zipf 1.5, one of five nodes
is killed every 5 s, and the gateway allows 10,000 calls/s at 200 ms. Ranges are over three seeds, on commit `163b474`; none paid twice.

| Replies dropped | Calls, of the gateway's limit | Payouts, of the gateway's limit |
|---|---|---|
| 0% | 95.1% to 96.0% | 93.9% to 95.0% |
| 10% | 94.0% to 94.5% | 83.3% to 84.0%; the ceiling is 90%, since each dropped reply costs another call |

`go test ./internal/protocol/executor/httpgateway -run '^$' -bench Payouts -benchtime 500000x` runs the HTTP client and the
stub in one process: 82,000 to 87,000 payouts/s in three runs on commit `35e6824`, on an otherwise idle 32-core AMD EPYC VM.

## Archive, replay and proofs

Ranges of three runs on commit `35e6824`, on a 32-core AMD EPYC virtual machine with one disk that ran nothing else.

```sh
bench/ledger --rate 10000 --duration 9s --warmup 1s --members 20000 --providers 4000
```

Five nodes, 8 partitions, a directory as archive, 97,000 claims with payouts delivered.

| Figure | Runs |
|---|---|
| Archive lag, greatest of 8 partitions | Median 1.2 to 1.3 s; maximum 2.2 to 2.3 s |
| Archive size, with registrations, payout results and code | 491 to 495 bytes a claim; 229 a leaf |
| Replay, with compilation and payout callbacks | 74,000 to 81,000 claims/s; 65 to 71 µs of CPU a claim |

```sh
QUORATE_TEST_SEAWEEDFS=/path/to/weed go test ./internal/process/ledger -run '^$' -bench Proof -benchtime 500x -leaves 1000000
```

Inclusion proofs of random leaves at random later sizes, in one partition of 1 million leaves, with a warm page cache. The three
rows ran at the same time. The time excludes HTTP and the consistency path to a checkpoint.

| Old leaves are in | p50, ms | p99, ms | Ledger on the replica |
|---|---|---|---|
| The state store (`local_leaf_count` 1,000,000) | 0.5 to 0.8 | 1.2 to 3.0 | 191 MB |
| A directory | 1.1 to 1.3 | 3.3 to 3.9 | 6.3 MB |
| SeaweedFS 4.18 on loopback | 7 to 11 | 12 to 17 | 6.3 MB |

## Backup and restore

```sh
taskset -c 12-23 quorate bench --node-cpus 0-11 --scenario backup --rate 10000 --duration 8s
```

The scenario takes one backup to a directory under the standard workload, and stops the load one `--duration` after the
backup began. It then times two restores to five data directories, without the start of their nodes. These are three
runs at commit `a32e4e7`, with five nodes, 8 partitions and 200,000 members, on an otherwise idle 32-core AMD EPYC VM.
In the second run, the VM's processors waited for its host.

| Figure | Runs |
|---|---|
| Backup, 72 MiB stored | 1.9, 2.6 and 1.9 s |
| Restore of the backup alone, 411,000 leaves | 3.3, 3.9 and 3.2 s |
| Restore rolled forward to 551,000 leaves | 8.2, 8.0 and 7.9 s |
| p99 before the backup; during it | 29, 90 and 37 ms; 34, 123 and 33 ms |

## Recovery on the simulator

Five replicas on the simulator, with a 2 ms round trip and syncs of 0.3 to 0.6 ms, from
`go test ./internal/protocol/replica -v` on commit `e7d8c30`. CPU time is not simulated.

| Event | Simulated time |
|---|---|
| Leader paused, until the next commit | 0.30 s; 0.60 s within 5 s of a delay |
| Leader killed with its connections closed, until the next commit | 0.04 s |
| Leader can send but not receive, until a new leader | 0.99 s |
| Leader's disk stuck, until a new leader | 0.43 s |
| Handover at shutdown | 0.004 s |
| Rejoin of a follower; of the leader's node | 0.012 s; 0.11 s |
| Cold start with all machines; without one | 0.023 s; 1.2 s |

## TLS

TLS adds 1% to the nodes' CPU time a claim: the median of nine pairs of runs, which ranged from -1% to 5%. Each pair was
`quorate bench --rate 5000 --duration 8s --members 20000 --providers 5000` without and with `--tls`, on one of three
8-core AMD EPYC virtual machines, at about 1,100 µs a claim (commit `3b10b32`).

## Gossip in a large cluster

On the simulator, with 1 ms between nodes and no gateway
(`go test ./internal/protocol/node -run TestLargeCluster -v -node-count N`, commit `163b474`):

| Nodes, partitions | Peers that an idle node hears, at most | Its messages a second | The control leader's | Until all know a new leader |
|---|---|---|---|---|
| 60, 12 | 10 | 208 | 368 | 6 ms |
| 300, 64 | 14 | 218 | 846 | 6 ms |

## Simulator seeds

Seeds 400,000 to 409,999 pass at commit `8abb1b4`: 117 simulated hours in 21 min 33 s, on a busy 32-core AMD EPYC VM
(`explore --first-seed 400000 --seed-count 10000 --worker-count 24`). Every count was above zero.
