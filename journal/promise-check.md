# Checking the guarantees on real processes

The promises are listed in [docs/concepts/guarantees.md](../docs/concepts/guarantees.md), with what the check does not cover.

## Design

The standard workload's receipts cannot order reads across two partitions. The checker adds registers: a member and a provider whose totals are the same bit set of claims, so that a read of either half names the claims that it saw.

Wrong guess: a plain set model would be fast enough for porcupine. An outage makes many writes concurrent, and three registers of seed 1 ran into a 60 s timeout. The model now refuses a write until every read that lacks it is ordered, which excludes no linearization. The same saved history then passed in 4.9 s, all checks included.

## Runs

All faults, on a shared machine; ten cores, except for the test. Rates are offered rates.

| Seed | Rate | Duration | Faults | Acknowledged commands | Result |
|---|---|---|---|---|---|
| 1 | 3,000/s | 20 s | 25 | 68,630 | Passed, after the change above |
| 2 | 4,000/s | 60 s | 30 | 216,704 | Passed |
| 3 | 4,000/s | 25 s | | | No verdict: it shared its cores with seed 2, and a 75 s limit stopped it while it resent commands |
| 1 (the test, two cores) | 100/s | 10 s | 23 | 3,106 | Passed, in 35 s |

Each node fault ran only once in seeds 1 and 2, so rare interleavings are not covered. The slowest answer of a minority took 1.81 s.

## A node exited instead of rebuilding

The test then failed under the race detector: after a table was corrupted, a node exited. The first guess, a
corruption error that was not classified as one, was wrong: about 1,080 starts of a single node on randomly damaged
copies gave no exit. Sixteen parallel runs of the test's own seed gave seven, all with one cause. After a checksum
mismatch Pebble did not close within 2 s and was abandoned, but it kept its directory lock, so the empty store could not
be opened. Why it does not close was not investigated.

Releasing only the lock would have let the abandoned instance write into the new directory, which has the same path.
Its file system now blocks every operation once it is abandoned. The same sixteen runs then passed, though only two of
them logged a checksum mismatch on that node; `TestAbandonedEngineDoesNotAffectItsSuccessor` reproduces the case every time.

After that fix, at `53b6cc9`, seeds 11 and 12 each ran for 60 s at an offered 5,000/s, side by side on 32 cores. Both passed all
twelve checks, with 35 and 37 faults and 251,791 and 262,961 acknowledged commands.

## Independent check at `ad6ed38`

A model that wrote none of the product read the checker against P1 to P7 and the docs, and then recorded new histories.
No run gave a wrong answer. One run failed because of the checker, and one was stopped.

### Gaps in the checker, closed in `ab1e9b9`

| Gap | Now |
|---|---|
| `proofs` accepted a leaf with the command's ID, whatever request and result it bound. | It confirms both against the history; for a rejection, only the request. |
| `not-executed` saw only commands that were never retried. A refused attempt could run, and its retry return that receipt. | A leaf must lie outside every tree that was acknowledged before the first attempt without a refusal began. |
| A check without subjects was printed as `passed`. | It is printed as `not exercised`. |

### Plain HTTP against `quorate dev`

Before the freeze, a Python client tried each route, each error code except `overloaded`, the rules of `claims`
and the stub's settings. It restarted nodes from `command` with a current, an old and a deleted directory, and then put old copies
back on all five. The lost commands then got `too_old` and their token `session_lost`, and resubmitted claims were paid once. Its own
RFC 6962 and Ed25519 code verified the proofs up to the trust root, and `audit verify` refused eight edited ones.

### Every fault

`quorate check --rate R --duration 120s --seed S`, each on its own 8-core AMD EPYC VM. On such a VM, one `quorate bench` run
reached 6,000/s with p99 at most 50 ms. Seed 72109 also had `--dedup-retention 8s`.

| Seed | Rate | Load | Faults | Acknowledged | Refused commands | Strong reads | Session reads | Gateway calls | Proofs | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| 72106 | 2,000/s | 162 s | 56 | 228,118 | 29,968 | 55,031 | 41,230 | 202,656 | 776 | All 14 checks passed |
| 72107 | 3,000/s | 239 s | 47 | 457,716 | 147,211 | 64,133 | 38,452 | 416,237 | 776 | All 14 passed |
| 72109 | 2,000/s | 191 s | 54 | 257,181 | 57,029 | 56,622 | 32,610 | 230,851 | 776 | All 14 passed |
| 72108 | 4,000/s | 459 s | 47 | 939,376 | 402,349 | 147,789 | 90,757 | 621,695 | 0 | `recovery` failed |

In seed 72108, `restart-cold-start` waited for `n1` to freeze. On its slow disk `n1` took 7 s to start, the other four completed the
cold start a second earlier, and `n1` had none to join. That is the protocol, so the fault now waits for any restarted node. The run
had ended without its final reads: `atomicity`, `proofs`, `sends`, `restore` and the model were not checked, and the other checks passed.
With the change, that seed and rate passed 70 s of only the two restart faults (132,583 commands), which does not show that `n1` was late
again. The whole run was not repeated.

Seed 4102 at `455800f`, at 10,000/s on 32 cores with a load average above 100, was stopped after 604 s without a verdict. One fault
with its recovery took up to 80 s there, and the last was unfinished after 88 s. In seed 72108 they took up to 52 s.

### Five machines

Five 4-core VMs with TLS and an S3 archive, and `quorate check --cluster --rate 10000 --duration 225s --seed 72110` on a sixth. The ten faults:
three power losses of one node (one with a deleted directory), two of all nodes (one during a partition), two partitions of two against
three, one into three sides, a one-way cut and a pause. These power losses drop the kernel's unsynced writes, those of the state too.

| Promise | Evidence; all passed |
|---|---|
| P1 | 1,330,357 acknowledged commands, and the final state against the model |
| P2 | 1,356,031 repeated receipts; 480,574 refused commands |
| P3 | 1,190,828 gateway calls |
| P4 | 15,762 claims read on both halves |
| P5 | 62,485 strong and 34,968 session reads |
| P6 | 776 proofs and 5,084 roots. `audit replay` reproduced all 2,853,108 archived leaves, and 574,594 of seed 72109. |
| P7 | A separate script selected the attempts at minority nodes by the times of the three two-way partitions. None of 88,952 writes got a receipt, and none of 10,176 strong reads a result. In the first 2 s, 4,905 writes got `outcome_unknown`, within 1.21 s, and 24 met the client's 300 ms timeout. Later, all were refused within 60 ms. |

The cluster's capacity was not measured. It acknowledged about 5,900 commands a second, outages included, and refused 5.3 million
attempts as `overloaded`, so the offered rate was probably above it.

### Two changed benchmark scenarios

- `outage` delays a fault only while two of five nodes are down, and prints its count of kills. Its checks of payouts are unchanged. Its drain
  rate no longer includes a cold start, after which each payout costs two calls.
- `dedup` repeats a probe only after a retryable error. Another receipt, or `too_old` within the retention, still fails it. It prints
  the count of `too_old` answers but does not require one.

### Not checked

The limits in [docs/concepts/guarantees.md](../docs/concepts/guarantees.md) apply. This check also left out the speed of refusals under overload, a rollback of a majority
under load, clock steps and restores on separate machines, the TypeScript client, and the performance figures. Most node faults ran once
for each seed.

## Independent check at `73d5dfb`

Its product code is that of `95ed96b`. Another model that wrote none of the product made this check. No run gave a wrong answer.
One run failed `recovery` on starved cores.

| Promise | What had changed since `4da200c` | Exercised by |
|---|---|---|
| P1, P2: a receipt survives, and a retry returns it | The state store, the key filter, reused dedup records | Power loss, kills, wipes and rollbacks; every command is sent again |
| P3, P4: one payout; all or nothing | Effect reservations, refusals on a stalled route | The gateway's log; both halves of claims |
| P5: strong and session reads | Followers outside the fastest majority get entries late | Reads at every node, under pauses and partitions |
| P6: proofs and equal roots | States are compared before snapshots and backups; one snapshot at a time | `snapshot`, `wipe`, `restore`, a disk replacement |
| P7: a refused attempt never runs; a minority refuses | Admission | `not-executed`, `minority` |
| A deployment or a rolling restart fails no command | Compilation in a child process; the order of restarts | `deploy`; the plain HTTP history |

### Every fault, on one machine

`quorate check --rate R --duration D --seed S`, with five replicas and two restores in each run. The simulator and the tests ran on
the same cores, at a load average of 30 to 67 on 32. Seed 830802 also had `--dedup-retention 8s`. `check` has no flag for the
partition count, so those runs used a build with `PartitionCount: 64` in `startCluster`; their restores still had 8.

| Seed | Partitions | Cores | Rate | Duration | Faults | Acknowledged | Refused commands | Strong reads | Session reads | Gateway calls | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 830801 | 8 | 6 | 6,000/s | 180 s | 49 | 662,783 | 384,877 | 48,462 | 31,968 | 586,089 | All 14 checks passed |
| 830802 | 8 | 3 | 1,500/s | 180 s | 39 | 207,274 | 92,545 | 43,152 | 20,575 | 185,983 | All 14 passed |
| 830864 | 64 | 8 | 1,500/s | 150 s | 14 | 111,713 | 354,340 | 42,097 | 10,095 | 88,860 | `recovery` failed |
| 830864 | 64 | 14 | 1,500/s | 150 s | 43 | 343,876 | 181,279 | 89,142 | 41,993 | 292,656 | All 14 passed |

Capacity was not measured. Seed 830801 had 2.7 million `overloaded` attempts, so its rate was probably above it.

In the failed run, `slow-disk` did not see a commit for each of the 4,096 pairs of partitions within 2 minutes. The run ended without
its final reads, so `atomicity`, `proofs`, `sends`, `restore` and the model were not checked. The cause was overload:

- Between two node faults, at 100 to 120 s, the cluster acknowledged 660 to 940 attempts a second, at a p50 of 290 to 460 ms.
- Healthy nodes logged stalls of their apply loops, `n2` 603 times.
- The checker sends its 4,096 probes at once, and repeats each under a new ID. They added about 2,000 attempts a second. Receipts fell to
  230 to 520 a second, and about 700 attempts a second ended as `outcome_unknown`.

So on starved cores, admission does not keep the latency of 64 partitions below the 1.4 s timeout, probably because its least limits are for each
partition. That is not fixed. Two runs on 14 cores tested this diagnosis, and both passed: one of five faults, and the full one in the table.
`slow-disk` took 2.3 and 3.2 s in them.

### Plain HTTP

A Python client without retry library or checker code sent claims for 16 pairs of member and provider, 12 of them across partitions, to random
nodes of `quorate dev`. Under that load: a wiped node, `cluster restart`, a deployment, a backup, three paused nodes, two wiped nodes, and a kill of all.

| Promise | Evidence; all passed |
|---|---|
| P1, P2 | 13,214 acknowledged claims were found, and each retry returned the same receipt and result. None was `too_old` before the kill of all nodes. |
| P3, P4 | Each claim that exists was paid once under one key, and no other. Both halves of each pair equal its count of claims. |
| P5 | 9,716 strong reads saw every earlier receipt and read, of either half; 9,518 session reads never decreased. |
| P6 | 413 inclusion paths, by its own RFC 6962 code, with the command ID and code hash in the leaf; 2,065 replica roots |
| P7 | 16 writes to the two running nodes got 503 within 2 s, and never ran. |

This is the second run. In the first, two writes to the minority failed within 0.5 ms, because the script reused connections from before the
rolling restart. Its other checks passed, over 12,811 claims.

### Five machines

Seed 830810 [passed](earlier-cluster-runs.md#power-loss-and-network-faults), with the nodes' CPUs about 90% busy near its end. It also had 532,671 repeated receipts, 20,150 refused
commands, 25,878 claims read on both halves, 40,131 session reads, 776 proofs and 4,441 roots. A separate script selected the attempts at minority
nodes during the two two-way partitions. None of 6,399 writes got a receipt, and none of 2,433 strong reads a result. In the first 2 s, 600 writes got
`outcome_unknown`, within 1.19 s, and 13 met the client's 300 ms timeout. Later, all were refused within 17 ms.

### Not checked

The limits in [docs/concepts/guarantees.md](../docs/concepts/guarantees.md) apply. This check also left out:

- concurrent rolling restarts, since all five nodes share every group;
- the Go client's backlog, which the checker's `DisableRetries` turns off, and the TypeScript client;
- a state comparison that finds a difference, a state larger than its memory budget, and `audit replay`;
- the speed of refusals under overload, a rollback of a majority, and the performance figures.
