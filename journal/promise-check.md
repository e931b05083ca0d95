# Checking the guarantees on real processes

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/promise-check.md` shows describe commit 9f5161b, which was reverted.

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

## Unfinished independent check at `384fba7`

An earlier checker, a third model that wrote none of the product, made this check of protocol 2 and wrote this section. It was interrupted
before it gave a verdict. Its figures and diagnoses have not been verified since.

| Promise | What had changed since `10794c2` | Exercised by |
|---|---|---|
| P1, P2: a receipt survives; a retry returns it or `too_old` | Execution on append; restart markers; paced streams | Kills, power loss, old disks; every command is sent again |
| P3: one payout, only for a committed command | Bulk calls; breakers; reservations from released state | The stub's log, with dropped replies and payouts that always fail |
| P4: all or nothing | Channel batches from released state | Both halves of claims, under `truncate`, pauses and cuts |
| P5: strong reads are linearizable; session reads never go backwards | Reads beside uncommitted entries; value checksums | Reads at every node; corrupted rows |
| P6: proofs, and equal roots | Snapshots with a silent voter | Sampled proofs, and each replica's root |
| P7: a refused attempt never runs; a minority answers within 2 s | Admission | Overload; partitions |
| A restart within one boot gives no `too_old` (row 29) | New | The recorder's counts of epochs and `too_old` |
| Two lagging replicas catch up while a third is dead (row 28) | New | The recorder's receipts in each 5 s |
| Failing payouts delay no other (row 30) | New | The recorder's delay from receipt to payment |
| A rolling upgrade and its rollback keep P1 to P7 | New | Both recorders, on the released binary's cluster |

`quorate check` accepts any `too_old` for a command without a receipt, and has no fault for rows 28 and 30, corrupted rows or an upgrade.
A separate HTTP recorder, which shares no code with it, covered those. Each of its pairs of member and provider gets 20 claims whose amounts
are distinct powers of two, so that a read names its claims. It abandons half of the failed attempts, so a truncated claim stays absent, and a
read or a payout that showed it is found. With strong reads sent as session reads, it reported 13 stale reads in 4 s.

### One machine

`quorate check`, on 8 cores of its own unless noted. Rates are offered rates.

| Commit | Seed | Rate | Faults | Count | Acknowledged | Strong reads | Gateway calls | Result |
|---|---|---|---|---|---|---|---|---|
| `384fba7` | 90101 | 4,000/s | All | 48 | 1,003,315 | 114,319 | 941,044 | All 14 checks passed |
| `384fba7` | 90102 | 4,000/s | All | 50 | 884,054 | 103,343 | 820,617 | All 14 passed |
| `384fba7` | 90104 | 6,000/s | `truncate`, cuts, pauses, kills, `restart-processes`, `deploy`, the gateway's | 53 | 1,036,292 | 77,076 | 948,811 | All 13 passed |
| `384fba7` | 90106 | 4,000/s | `restart-processes`, snapshots, old and damaged disks, the gateway's | 78 | 666,286 | 74,665 | 643,791 | All 12 passed |
| `384fba7` | 90122 | 20,000/s | `truncate`, cuts, pauses, kills; 1.1 million attempts were `overloaded` | 40 | 945,757 | 19,224 | 742,827 | All 12 passed |
| `384fba7` | 90123 | 2,000/s | Restarts, power loss, clock steps, `truncate`; dedup retention of 8 s | 141 | 233,082 | 88,739 | 206,716 | All 12 passed |
| `384fba7` | 90124 | 3,000/s | `truncate` (664 rollbacks), cuts, pauses and the gateway's, of at most 0.7 s | 720 | 865,712 | 125,302 | 951,835 | All 12 passed |
| `384fba7` | 90126 | 1,500/s | Only `restart-processes`, 44 with an old disk; no `too_old` | 101 | 419,682 | 104,225 | 391,830 | 11 passed; no `minority` |
| `0c18630` | 90132 | 600/s | All, on a shared machine | 41 | 61,603 | 17,698 | 53,694 | All 14 passed |

Even seeds use bulk calls.

### Five machines

Five 8-core machines ran two clusters at once, with TLS. A sixth ran `quorate check --cluster`, the recorder, the stub, and an object store in memory.

- **Bulk:** 16 partitions, a log of 16 MiB, bulk calls, 2% of replies dropped, and status 500 for every payout of a tenth of the recorder's providers.
  Process faults: five pauses; corrupted rows in every partition of `n1`, then of `n5`; a restart of a third process while two were down; two
  restarts of all five, one with an old disk; two nodes down for 30 s, which returned as a third was killed.
- **Upgrade:** 8 partitions, created by `10794c2`. Two kills and a pause with mixed binaries, a rolling upgrade, a rollback, a second upgrade,
  `finalize-upgrade`, a pause, the new `claims` module, a rolling restart, and a kill of all five.
- **Machine faults**, on both: a partition of two against three, a one-way cut, a pause, a power loss of one machine, and one of all five. Only the
  upgraded cluster's markers were then deleted, as a reboot would.

| Commit | Cluster, faults | Seed | Rate | Acknowledged: checker, recorder | Strong reads: checker, recorder | Checker | Recorder |
|---|---|---|---|---|---|---|---|
| `384fba7` | Bulk, process | 90112 | 5,000/s | 975,664; 82,122 | 84,297; 109,457 | `roots` named the 32 corrupted replicas | Passed |
| `384fba7` | Upgrade | 90111 | 2,500/s | 543,057; 96,165 | 96,269; 136,151 | Six checks failed; see below | Passed |
| `384fba7` | Bulk, machine | 90114 | 9,000/s | 1,169,516; 49,873 | 61,846; 76,671 | Passed | Passed |
| `384fba7` | Upgraded, machine | 90113 | 1,500/s | 254,193; 66,690 | 64,024; 91,112 | Passed | Passed |

At `384fba7`:

- The process faults and the upgrade began no epoch, and the recorder got no `too_old`.
- With two nodes lagging and a third dead, service resumed unaided in about 10 s, and the leaders logged snapshots without the silent replica.
- Beside the failing payouts of 431 providers, the others were paid within 11 ms of their receipt at the median of each 10 s. The 99th
  percentile was 37 to 545 ms, highest around restarts.
- Minorities answered all 3,341 writes within 2 s and without a receipt, and refused all 3,836 strong reads.

### What failed

- **Seed 90111 used the wrong checker.** It was that of `10794c2`, whose model has the released module's rules, and the run then deployed the new module.
  That module rejects future service dates, and caps `TEST` at 10,000,000 cents. In the history, the rejected claims are dated 2027-01-10 or later, and the only
  register writes with another amount than expected are 1,214 answers for the greatest bit: 5,000,000 instead of 8,388,608, all with the new code hash. That
  breaks the bit sets.
- **Seed 90112** is the checker's report of each rebuilt replica: 16 on each of the two nodes whose rows were corrupted.
- **A diverged replica logs advice to restore.** Three of `n1`'s corrupted replicas logged `partition halted ... restore all partitions to one moment`,
  within 30 ms before they were outvoted and rebuilt. No partition halted. Not fixed.
- **Seed 90114 had an outage of about 20 s.** Two nodes still needed snapshots after the partition when a third lost power and returned without data, so partitions
  cold-started. That node's data was the test's own copy, which it had never synced.

### Not checked

The limits in [docs/internals/testing.md](../docs/internals/testing.md#what-it-does-not-cover) apply. This check also left out a real reboot, a marker older than 2 minutes,
64 partitions, placement changes, archive faults, `audit replay`, changes of the gateway's credentials (rows 24 and 25), rows 15, 17, 20, 26 and 27, the TypeScript client, and the Go
client's own retries and renewal of IDs. The recorder verifies inclusion paths but not signatures, which the checker does.

## Independent check at `941d42f` and `e90463e`

A fourth model that wrote none of the product made this check. `e90463e` adds a bound on new gateway connections and a change to the Go client's retries.
No run gave a wrong answer, lost an acknowledged command or paid twice. Two upgrade runs failed through [mistakes of this check](#what-failed-1), and two runs have no verdict.

| Promise | What was new | Exercised by |
|---|---|---|
| P1, P2: a receipt survives, and a retry returns it | Election rules; apply loops on shared workers; halved key filters | Kills, cuts, power loss; repeated commands; 64 partitions; the reduced build |
| P3: one payout, only for a committed command | A callee's intent; delegated gateway calls | Kills and 13 s pauses of delegates and of delegating nodes, while the stub forgets keys after 10 s |
| P4, and a call commits with its caller or not at all | Calls | The three claims modules, with claims that are rejected after `charge_member` has written |
| P5: strong and session reads | Reads on followers; placement by load | Reads of both halves at random nodes; busy loops on a changing quarter of the machines |
| P6: proofs and equal roots; a proof names the callees | Leaf sections | Sampled proofs and roots, across deployments of each module |
| P7: a refused attempt never runs; a minority answers within 2 s | | Reads, payouts and the feed against refused commands; the checker's `minority` |
| A run sees one reference version, with every acknowledged change | New | `set_fees` throughout, of 5 or 5,002 rows |
| The feed has each committed change once and in order; an export matches it | New | A consumer that changes node with each page; a second reading; exports under load |
| Sends run once; nothing repeats after a restore; service resumes unaided | | The checker's `sends`, `restore` and `recovery` |
| An upgrade from `10794c2`, and its rollback, keep the promises | | Both tools, with faults while the binaries are mixed |

### The recorder

A Python program outside the repository, which shares no code with the product, records every HTTP attempt and checks the history afterwards. Each pair of member
and provider gets 20 claims whose amounts are distinct powers of two, so that a read names its claims. It abandons a claim after 40% of the failed attempts. Each `set_fees` writes its
sequence number into two fees, and other claims bill both, so that a result names the version of each row. The stub answers after 40 ms and drops 1% of its replies; there is no `bulk_url`.

It can fail. With every read sent as a session read without a token, it reported 47 stale strong reads and 8 session reads that went backwards, in a run of 8 s. It also
detected each of 14 edits of a history: a second or missing payment, half a claim, lost claims, another receipt, a refused command that ran, a stale or mixed fee, a gap or
repeat in the feed, a missing exported row, and a wrong path, callee list or root. The missing row was at first not detected, because exports at the end of the feed were skipped; that was corrected before the runs below.

### The checker, on one machine

Eight cores of a shared machine; rates are offered rates. With 8 partitions, the checker reaches neither shared workers nor the filters' budget. The **reduced build** therefore has
`MinSharingReplicas` 1, `FilterBytes` 32 KiB and `MinFilterBytes` 256, through `go build -overlay`, and prints each halving.

| Commit | Seed | Rate | Faults | Count | Acknowledged | Strong reads | Feed records | Result |
|---|---|---|---|---|---|---|---|---|
| `fcb14be` | 110801 | 1,500/s | All | 33 | 234,528 | 62,983 | 547,974 | All 17 checks passed |
| `fcb14be`, reduced filters | 110802 | 2,500/s | Nine kinds; 143 halvings | 61 | 258,892 | 43,351 | 549,745 | All 14 passed |
| `941d42f` | 941001 | 3,000/s | All | 33 | 581,857 | 83,447 | 1,317,524 | All 17 passed |
| `941d42f`, reduced | 941002 | 3,000/s | All; 166 halvings | 37 | 502,475 | 73,295 | 1,125,061 | All 17 passed |
| `941d42f` | 941003 | 3,000/s | Nine kinds, held for at most 0.7 s | 52 | 337,338 | 46,835 | 740,467 | All 16 passed |
| `e90463e` | 904001 | 2,000/s | All | 37 | 305,800 | 67,606 | 708,508 | All 17 passed |
| `e90463e`, reduced | 904002 | 2,000/s | All; dedup retention of 8 s; 145 halvings | 35 | 332,334 | 68,053 | 753,409 | All 17 passed |

### The recorder, on the three modules

On one machine, five nodes had one core each, and proxies stalled their links in one or both directions, between kills and pauses. The nine machines had two cores each, three zones, TLS and an S3
archive. Every 10 s, some of their processes were killed, paused, paused repeatedly, or restarted without their markers or data, while the modules were deployed again in turn.

| Commit | Machines, partitions | Further faults | Acknowledged | Strong; session reads | Payouts | Claims that name a fee version | Feed records | Result |
|---|---|---|---|---|---|---|---|---|
| `fcb14be` | 1, 8 | | 37,991 | 25,843; 23,435 | 32,480 | 8,284 | 104,612 | Passed |
| `af7b0fd` | 1, 64 | | 20,233 | 13,697; 12,384 | 17,421 | 4,502 | 70,276 | Passed |
| Earlier; not recorded | 9, 16 | A partition, a one-way cut, power loss of all | 109,702 | 74,579; 67,680 | 94,083 | 23,881 | 316,373 | Passed |
| `941d42f` | 1, 8 | | 60,403 | 41,420; 37,417 | 52,047 | 13,534 | 163,885 | Passed |
| `941d42f` | 1, 64 | | 20,724 | 14,048; 12,874 | 17,750 | 4,640 | 71,397 | Passed |
| `941d42f` | 9, 64 | Power loss of all, and of one | 83,948 | 57,649; 51,881 | 72,049 | 18,698 | 285,264 | Passed |
| `e90463e` | 1, 64 | | 18,761 | 12,735; 11,481 | 16,108 | 4,200 | 64,147 | Passed |
| `e90463e` | 9, 16 | A partition; five machines also ran the upgrade | 33,580 | 22,759; 20,698 | 28,656 | 7,496 | 98,659 | Passed |

On nine machines at `941d42f`, a node had a delegate in 811 of 3,505 samples of its metrics. Four faults hit a delegate and six a delegating node, and the logs have 28 lines with `reason=load`.
After the power loss of all, two intervals of 5 s had no receipt. `audit replay` of `e90463e` reproduced the 163,927 leaves of the run with 8 partitions at `941d42f`.

### The upgrade, on five machines

`10794c2` created the cluster and deployed its claims module. Two nodes were upgraded, and process faults hit the mixed cluster. A rolling upgrade, a rollback, a second upgrade, `finalize-upgrade`,
`feed enable`, more faults and the new module followed. The recorder ran for over 5 minutes, the released checker until the deployment, and the current checker after it.

| Commit | Acknowledged: released checker; current checker; recorder | Result |
|---|---|---|
| Shortly before `941d42f` | 118,668; 55,634; 32,753 | The current checker failed `recovery`; the others passed |
| `941d42f` | 122,004; 55,350; 43,429 | Both checkers passed; the recorder failed its comparison of exports |
| `e90463e`, with a partition during the first rolling upgrade | 111,470; 39,344; 17,479 | All passed |

In the first and the last run, the faults and the recorder ended before the deployment, so they had no fees and no feed consumer. At `e90463e`, another 15 s of the recorder without faults
then passed, with 390 claims that name a fee version, 7 exports and 139,157 feed records.

### What failed

- **`recovery`, in the first upgrade,** was this check's mistake: it removed the cluster while the checker was still repeating commands, which then got `connection refused`.
- **All 17 exports differed from the feed in the second upgrade.** The recorder was wrong: an export has the active version's schema, and a record that of its writer, as documented. Of 5,234 compared rows, 2,152
  differed. The released module had written each, and the only difference was the four new `claim_id_*` fields, with zero values. The recorder now allows further fields that are zero; its second verdict on that history was lost with the machine named below.
- **The recorder's first trial** had two errors of its own. It required a session to see a provider that another session had registered, and it counted a manual `set_fees` as unsent.
- **Two runs at `e90463e` have no verdict,** one on nine machines and one upgrade. The machine with the recorder, the stub and both histories was lost, for an unknown reason. The tables have their repetitions.
- **Nodes logged `cannot read the archive`** 13 times in three runs on separate machines. The five lines that were read are timeouts, which the node answers with `unavailable`. Every second reading of the feed was complete.
- **The archived feed was slow on S3.** In the last run, two readings of one partition's 31,693 records took about 104 s, or 600 records a second, without an error. From a directory, the feed's benchmark had reported at least 25,000.
  Seven other partitions were read by the same Python process for part of that time, and the object store was shared. The cause was not traced.

### Not checked

The limits in [docs/internals/testing.md](../docs/internals/testing.md#what-it-does-not-cover) apply. Capacity was not measured, and the recorder acknowledged only 55 to 400 commands a second, so delegation and placement
were checked at a light load, beside busy loops. This check also left out:

- the Go client's retries and renewal of IDs, and thus its change in `e90463e`; the TypeScript client;
- a count of delegated calls, and whether any move by load was of a replica instead of a leader;
- filters at their real budget; reversals, restores and clock steps with the three claims modules;
- on separate machines: the 2 s bound of a minority, and power loss at `e90463e`;
- signatures in the recorder, which verifies only inclusion paths; a rollback of a majority; the performance figures.

## Independent check at `b4fad02`

A model that wrote none of the product repeated the check after the fix of the read cache's compaction (`2644467`). All five runs passed at the first attempt.
They shared one machine of 32 cores with other tests, at sampled load averages of 29 to 100. Each had five nodes and 8 partitions.

Two builds, made with `go build -overlay`, have a read cache of 1 MiB and print each evicted chunk. I expected the small cache to compact, but it never did.
In the second build, `hasSpareBytes` therefore always returns true.

| Tool | Read cache | Seed | Faults | Acknowledged | Strong reads | Feed records | Result |
|---|---|---|---|---|---|---|---|
| Checker, all faults, 1,500/s | Default | 402001 | 37 | 245,969 | 66,827 | 584,327 | All 17 checks passed |
| Checker, all faults, 1,500/s | 1 MiB; 252,945 evictions, no compaction | 402002 | 37 | 208,734 | 55,305 | 492,339 | All 17 passed |
| Checker, all faults, 1,000/s | 1 MiB; 352,794 forced compactions | 402005 | 32 | 146,731 | 39,439 | 363,510 | All 17 passed |
| Recorder, 100 s | Default | 402003 | 26 | 32,031 | 21,845 | 87,165 | Passed |
| Recorder, 100 s | 1 MiB; 107,999 evictions, no compaction | 402004 | 31 | 32,547 | 22,154 | 89,104 | Passed |

The recorder and its three compiled modules were those of the previous check. Its runs had 27,448 and 27,964 payouts, and 6,868 and 7,187 claims that name a fee version.

### Review of three fixes

Reading found no way in which they break a promise. Two are incomplete, as temporary tests confirmed; both gaps were fixed after this check.

- **`2644467`, compaction.** Each eviction now frees at least one row's bytes, so the loop ends. The new test passes, and fails on the previous code.
- **`c06fd3e`, the Go client.** The margin precedes only `RequestTimeout`, not an earlier deadline of the context. Against a node that refused each attempt after 1 s, a `RequestTimeout` of 8 s
  ended as `unavailable`, but a context of 8 s as `outcome_unknown`. That answer is safe, but the command keeps its ID, and can still end as `too_old` after a cold start.
- **`503f691`, gateway connections.** A call's deadline includes its time in the queue, so no call is sent late. The bound of 32 covers only a worker's first dial: one that has lost its connection stays in the pool
  and dials outside the bound. After three bursts of 200 calls whose handshakes failed, a fourth had 196 dials in progress at once. The count of concurrent calls still bounds them. Whether this can exhaust a node's ports was not measured.
  A worker now ends with its connection, so every dial is a first one. A semaphore around the dial was rejected: a call that waits there cannot take a connection that becomes free.

### Not checked

Separate machines, 64 partitions, the upgrade, the simulator, the TypeScript client and performance. No run on real processes aimed at the rows of about 44 KB that made the eviction loop endless.

## Independent check at `c438c75`

A model that wrote none of the product made this check. No run gave a wrong answer, lost an acknowledged command or paid twice, and service always resumed unaided.
One run on saturated machines [delayed payouts by up to 92 s](#what-was-slow-or-failed).

| Promise | What had changed since `fc25118` | Exercised by |
|---|---|---|
| P1, P2: a receipt survives, and a retry returns it | Direct reads from the engine's tables; rebuilds and snapshots | Power loss, empty and old disks; the small build; a log of 4 or 8 MiB |
| P3: one payout, only for a committed command; a send runs once | Bounded gateway dials | The stub's log, with 1% of its replies dropped |
| P4, P7: all or nothing; a refused attempt never runs; a minority answers within 2 s | The queue for a full route | 700 concurrent commands on one route, every 12 s; partitions |
| P5: strong reads are linearizable; session reads never go backwards | Reads on the committed state; aligned ticks | Reads at every node, also paused ones; clock steps from 137 ms to 240 h |
| P6: signed proofs that name the callees; equal roots | | 1% of the receipts |
| A ready node has caught up | Readiness and leadership after a restart | Session reads without a token, after `/readyz` |
| A call commits with its caller; a run sees one current reference version | Prepared input; `GetMany` | Rejections in caller and callee; echoed requests; two changes a second |
| The feed has each change once and in order; an export matches it | Read-ahead | `local_leaf_count` of 256; repeated readings and pages |
| An upgrade from `10794c2`, and its rollback, keep the promises | | Faults on mixed binaries, an upgrade, a rollback, an upgrade, `finalize-upgrade` |

### A new recorder

The earlier one was lost. This one is also outside the repository, and sends plain HTTP to three modules of its own, one of them built with the released SDK too. Each entity is a list to which a
command appends its name, so every answer names a version. The check looks for one order of all commands and strong reads that respects these lists and real time. It verifies proofs up to the trust root,
and fails if a node logs a divergence or corrupt data. The modules are deployed again throughout, except during the upgrade.

It can fail. It detected each of 22 edits of a history. It and `quorate check` also detected each of three defects, built in with `go build -overlay`, under a load of at least 20 s:

| Defect | The recorder's violations | The checker's |
|---|---|---|
| A strong read skips its ReadIndex round | 102 | 20 |
| A read below the overlay ignores uncommitted unlocks | 4 | 90 |
| It ignores the session's position | 4 | 121 |

Wrong guess: that the first runs read the feed from the archive. No partition had reached the default `local_leaf_count`. The **small build** has a read cache of 64 KiB and frequent flushes, and
prints each use of a new path. Its run below had 128,044 direct reads that found a row, 17,037 queries below the overlay, 1,530 requests resumed from a route's queue, and 484 segments read ahead.

### Results

Each run had five nodes, and 8 partitions unless noted. The single machine was shared with other tests. The five machines had two cores each, TLS and an S3 archive, and both tools loaded them at once.

| Machines | Tool | Faults | Acknowledged | Strong; session reads | Snapshots | Result |
|---|---|---|---|---|---|---|
| 1 | Checker, seed 990100 | 32, of every kind | 183,226 | 47,999; 27,062 | | All 17 checks passed |
| 1 | Recorder, small build | 25 | 15,090 | 10,267; 3,453 | 61 | Passed |
| 1 | Recorder, 64 partitions | 13 | 18,696 | 13,384; 4,751 | 472 | Passed |
| 1 | Recorder, upgrade | 22 | 29,075 | 21,871; 7,409 | 45 | Passed |
| 5, first run | Checker, 1,000/s | Below | 276,029 | 71,501; 50,171 | 93 | All 10 exercised checks passed |
| | Recorder | | 38,257 | 26,517; 15,287 | | Every answer passed; the check of the logs failed |
| 5, second run | Checker, 1,500/s | Below | 372,611 | 91,558; 40,030 | 76 | All 10 exercised checks passed |
| | Recorder | | 29,530 | 17,993; 11,103 | | Passed |

Both runs on five machines had pauses, three wiped disks (two at once, and one rebuild interrupted), an old disk, steps of three machines' clocks, a kill of all processes, two partitions of two against three, a one-way cut,
and a power loss of all. The first added a cut of one link and a power loss of one machine. In the second, the three machines of a majority lost power during a partition.
None of 3,525 writes and strong reads at a minority got a result, and its slowest answer to a write took 1.14 s. Repeated readings of the feed matched in 3.4 million records.

`audit replay` reproduced the 53,188 leaves of the upgrade, and the 30,744 of the small build. The upgrade gave no `too_old`.

Later fixes were first checked on one machine, by runs that do not aim at their bugs. At `04d5ccd`, the table's first four runs passed again with new seeds (247,541 acknowledged commands).
At `3d346db`, the recorder passed with all its faults and through the upgrade (42,634).

### What was slow or failed

- **Payouts lagged after the cold starts of the second run.** Before them, none followed its receipt by over 0.3 s. After them the worst delay was 92 s, and the backlog drained only in the last 10 s of the load.
  Payment holds account for about 20 s. Look-ups and sends timed out, mostly before they had a connection: breakers opened 199 times, and 1,075 of the recorder's sends reached the stub after their `Not-After`.
  The busiest nodes were at 97 to 99% CPU beforehand, with a `request_timeout` of 2 s and a `max_concurrency` of 20,000. Probably the executor began more single calls than it could finish in time.
  That was not traced, and is not fixed. The first run opened no breaker.
- **A power loss of a majority cost 13 to 15 s without receipts.** The machines were down for 4 to 7 s of that. In the one case that was read, a node then took 8 s to load five module versions. After a kill of all processes, all were ready within 2 s.
- **The first run logged corrupt data on `n2`,** through this check's mistake: it had not synced the old disk that it put back, so the power loss emptied `IDENTITY`. The node rebuilt itself. The second run syncs the copy.
- **716 attempts got `too_old` in the small build's run,** nearly all with IDs from the 1.5 s after a cold start. That is the fence's margin, which the manual had omitted and now states.
- **The recorder's first three trials** failed one check, because its module began a scan at a wrong key.

### Not checked

The limits in [docs/internals/testing.md](../docs/internals/testing.md#what-it-does-not-cover) apply. The states were small, so every rebuild took seconds. This check also left out:

- rebuilds of a large state at a high rate, more than five nodes, placement, and the performance figures;
- on separate machines: the upgrade, 64 partitions, restores, and a real reboot (the markers were deleted instead);
- the Go client's retries, the TypeScript client, timers in the recorder, and archive faults.

## Independent check at `68491f8`

A model that wrote none of the product repeated the previous check after three fixes: Raft terms in session tokens and feed cursors (`aea892f`), the roll-forward's comparison of roots (`04d5ccd`),
and the size limit of a token (`09dfab4`). The harness was unchanged, and the five machines had the load and faults of its second run. Every run passed at the first attempt, but payouts lagged again.
The single machine's 32 cores were shared with other tests, at sampled load averages of 40 to 95.

| Machines | Tool | Faults | Acknowledged | Strong; session reads | Snapshots | Result |
|---|---|---|---|---|---|---|
| 1 | Checker, seed 991500 | 33, of every kind | 165,157 | 42,655; 32,543 | | All 17 checks passed |
| 1 | Recorder, small build | 28 | 18,687 | 13,259; 5,710 | 73 | Passed |
| 1 | Recorder, 64 partitions | 14 | 19,016 | 13,702; 5,399 | 554 | Passed |
| 1 | Recorder, upgrade from `10794c2` with a rollback | 23 | 27,221 | 20,983; 8,099 | 45 | Passed |
| 5 | Checker, 1,500/s | As before | 371,679 | 92,323; 39,688 | 68 | All 10 exercised checks passed |
| | Recorder | | 29,965 | 18,056; 10,359 | | Passed |

On five machines, none of 1,680 writes and strong reads at a minority got a result, and repeated readings of the feed matched in 1.9 million records.
A minority's slowest answer to a write took 1.28 s there, and 1.82 s on the shared machine, against a bound of 2 s.

### What was slow

- **The lag of payouts after a cold start recurred,** so it appeared in both runs with this load. Before the first power loss, none of the recorder's payouts followed its receipt by over 0.3 s.
  After it the worst delay was 73 s, and the backlog drained 8 s before the end of the load. Breakers opened 108 times, and 1,318 of the recorder's sends reached the stub after their `Not-After`.
  Each payout was made once. Four nodes were at 97 to 98% CPU beforehand. The cause is still neither traced nor fixed, and no check of the recorder limits this delay.
- **The two power losses cost 13.7 and 14.6 s without receipts** on the slowest partition, as before.

### Not checked

The previous check's omissions apply. These runs found no regression from the three fixes, but none aims at their bugs. The recorder never cold-starts from old disks that hold
a deposed leader's entries, and it merges no tokens, so it exercises neither a released client's merge nor the 80 KiB limit. No cursor crosses the rollback, because the feed is enabled after `finalize-upgrade`.
`audit replay`, the edited histories and the builds with defects were not repeated.

## Independent check of protocol 4

A model that wrote none of the new code read the decider's receipt and session time, and recorded plain HTTP histories on five node processes. The recorder is outside the repository.
Each entity is a list to which a command appends, so every answer names a version. Beside P1 to P7, sends, timers, reference tables, the feed and exports, it checks:

- `ctx.Now` within sessions and after strong reads, `Quorate-Home-Sequence`, and one `command` record for each command;
- a proof, a look-up, the feed and an export that are requested as soon as a receipt over three entities arrives;
- after a restore: no gateway call belongs to a lost command, no command with a void receipt has run, and a session that is still served has lost nothing.

It detected each of 39 edits of a history. On its four cores, which other tests shared, the cluster answered 715 to 820 operations a second at offered rates of 800 to 2,000.

| Run | Offered rate | Faults | Acknowledged commands | Strong reads | Gateway calls | Proofs |
|---|---|---|---|---|---|---|
| Faults | 600/s | Kills, pauses, cuts, a wipe, a cold start, a power loss | 19,558 | 7,057 | 9,504 | 1,475 |
| Upgrade from `9722a29` | 500/s | A pause and a cut in mixed builds; `finalize-upgrade` under link delays; a kill, a wipe, a cold start | 11,080 | 4,902 | 3,390 | 1,347 |
| Restore | 500/s | A kill of all nodes; 128 sessions ended with `session_lost` | 5,591 | 1,663 | 3,961 | 1,190 |
| Clocks up to 200 ms apart, 4 s of dedup retention | 400/s | Flapping links, pauses | 3,957 | 2,394 | 2,086 | 1,171 |

Each run passed at its first attempt, with one seed. The released command line, with its Go client, and the released TypeScript client accepted and verified receipts that name the decider.

Reading found what these runs did not: [a waiting command that missed its lost session](bugs/waiting_request_misses_lost_session.md), and a [time guarantee](session-time.md#limits) that was stated too widely.

An earlier cold-start run had left payouts pending because its gateway has no `list_url`. `9722a29` holds them in the same way, as documented, and passes once the gateway has `list_url` and `bulk_url`.

**Not checked.** These runs precede the last fixes to restores and to the payment gate, and only the first includes the fix above. They leave out separate machines, 64 partitions and manual holds.

## Independent check of the rewritten engine

A model that wrote none of it read the node's tick, the changes to the replica and its log, route queues, result batches, declared updates, the shared and keyed leaves, the gateway's connections and the client's backlog.
Reading found one wrong answer, which is fixed: [a discarded command could be shown as paid](bugs/result_proof_of_discarded_leaf.md). No run lost an acknowledged command or paid twice.

| Suspicion | What reading showed |
|---|---|
| An acknowledgement leaves before its sync | It is released by the write's completion, and only then deferred. No timer fires early, so no delayed write is skipped. |
| A deferred message is overtaken, or outlives its term | Only urgent messages overtake it. It is encoded with its term and Raft ID, and votes are never deferred. |
| The claims module's update differs from its callback | Its conditions imply the callback's usual branch. A reversal or a replacement changes neither, and a decline, a reissue or a lost payout runs the callback. |
| An update ignores a lock, or belongs to another version | The lock is tested first, and the update is that of the version whose callback would run. |
| A salt discloses the seed or another salt | Each is a hash of the seed, the leaf's index and further fields, so it differs from every handler's seed. |
| A request waits in a route's queue past a change of leader or a lost session | The queue is emptied then, and the token is checked again at the proposal. |

### The recorder

The recorder of protocol 4 gained an effect with a declared update, which one of its redeployed versions lacks. The update changes a row that commands on several partitions also rewrite.
The check requires one change for each intent, with the gateway's outcome. It also verifies the proofs of 200 results a run, and unmasks their keys, from the published format alone.

It detected each of 45 edits of a history. In a build whose updates ignore locks and whose shared leaves mask no key, it found 66 and 396 violations.
A build that acknowledges before its sync made a restarted node panic; that run was stopped before its verdict.

The four cores answered 736 operations a second when overloaded, and each run offered 441. All passed, at `d93ca2b0`. Earlier runs of all four, with other seeds and up to 500 a second, passed too, apart from the two cases below.

| Run | Faults | Acknowledged commands | Strong reads | Gateway calls | Intents of the new effect |
|---|---|---|---|---|---|
| Shared leaves; clocks up to 200 ms apart; 4 s of dedup retention | Flapping links, pauses, kills, a wipe, a power loss, deployments | 10,567 | 4,607 | 17,900 | 4,520 |
| Restore, with shared leaves | A kill of all nodes; 79 answers had a void receipt | 5,378 | 1,701 | 6,520 | 2,383 |
| With the feed | A kill, a pause, two cuts, a wipe, a cold start, a power loss, deployments | 7,909 | 3,694 | 9,861 | 3,347 |
| Upgrade from `9722a29` | In mixed builds: a pause, a cut, one node's rollback, the deployment of an update. After `finalize-upgrade`: a kill, a wipe, a cold start, the module's rollback | 12,011 | 4,991 | 17,120 | 5,167 |

- **One check was wrong.** It required that `ctx.Now` never decreases on any partition that an earlier strong read had touched, and failed once, by 10 ms. The earlier read had its home elsewhere, and the later one read another entity,
  which is a [stated limit](session-time.md#limits). That limit also arises with two partitions, if the second is undeclared. The check now follows P5, and a second model reviewed the change.
- **One upgrade run had no verdict.** The script's time limit ended it after its final reads.

### The checker

Four cores served about 8,800 operations a second on a new cluster, so each run offered 7,000. **The run with all faults had no verdict.** It was stopped after 16 minutes and 27 faults, with no panic or divergence in the logs.
With its growing state and three archive locations, it saturated the cores: one kill took 62 s until every replica was current, `rollback-state` took 154 s, and one partition had 154,000 pending effects.
The faults were then divided among shorter runs at the same rate, at `d93ca2b0`. Those without the feed have shared leaves, which the checker's default never produces.

| Seed | Faults | Feed | Acknowledged commands | Result |
|---|---|---|---|---|
| 2111 | Kills, a pause, cuts, a truncation, a wipe, a power loss | No | 237,049 | Passed |
| 2112 | The three restore faults | Yes | 95,906 | Passed |
| 2113, 2131 | Interrupted snapshots, corruption, old disks and states | No | 304,888 and 351,689 | Passed |
| 2121 | The gateway, clocks, slow, stuck and full disks, deployments, an archive location | No | 491,405 | Passed |
| 2122 | The three restart faults, `kill-all-damaged` | Yes | 165,387 | Passed |
| 2123 | `stuck-state`, `rollback-lagging` | Yes | 175,307 | Passed |

**Not checked.** Separate machines, 64 partitions, manual holds, lost-payment handlers beside a declared update, and the TypeScript client under faults. The suspicions above were not each given a test of their own.

## Independent check of indexes, jobs and later payments

A model that wrote none of these features gave the recorder three more scenarios, with a module of their own and the stub in ACH mode as the bank. [What reading found](jobs-review.md) is fixed; no run found a violation.

Three recurring jobs run throughout: one over a table with visits on two partitions, one over an index of a list whose keys it changes, and a payment run. Clients add, move and delete rows, and others expire.
Each payment names the credits that it covers. The bank declines 5% and returns 15%, drops 5% of its answers and 10% of its events, and repeats 20% of the events.

| Promise | Check |
|---|---|
| An index equals its table | Both final indexes equal the final rows. Each strong scan under load is ordered, and has every acknowledged permanent row once. |
| Each row is visited once | No row has two visits in a run. Each permanent row that was acknowledged before the start or the due time has one. No visit got a row outside its range. |
| A visit is a transaction, and a run completes once | The visits, their writes on other partitions and the completion's count agree. Runs do not overlap. |
| A pause, a rollback and a payment hold stop the visits | No visit has a time within one. |
| No second payment, and none omitted | In the bank's log, a credit is paid again only after a decline or a return. At the end each has one settled payment. |
| The books equal the bank's log | Each payment has the bank's last status and credits, and each status once, in order. |
| Replicas and the archive agree | No node logs a divergence, and `audit replay` passes. |

Each scenario measures what its two cores answer in a closed loop beside the jobs, and offers 55% of that. These runs are at `6b0d4617`, on a busy machine:

| Faults | Nodes | Offered, a second | Commands | Visits | Payments |
|---|---|---|---|---|---|
| Kills, pauses, cut and flapping links, a wipe, a job's pause, a rollback, a cold start beside a former leader, old disks | 5 | 268 | 17,580 | 6,211 | 706 |
| A restore of the latest cut, a kill, a restore that loses 8 s, resubmitted credits, a release and its reviews | 3 | 574 | 32,867 | 3,246 | 342, of which 75 were lost |
| The upgrade from `9722a29`, whose rows are then indexed; a kill, a rollback during a cut, a cold start | 3 | 804 | 17,168 | 2,327 | 244 |

In each, at least one run had visits both before and after a pause, a rollback or the hold. During the upgrade, the released build, mixed builds and the unfinalized cluster all refused the module with jobs.

**Each check can fail.** Every run ends with 20 edits of its record, at least one for each check, and all were detected. Two builds had planted faults:

| Planted fault | Violations |
|---|---|
| Moved rows are not recorded; some selected rows are forgotten | 262 missed rows; 191 repeated ones |
| A stale visit is not refused | 1 visit out of range |
| A pause is ignored; the completion is sent twice | 42 visits; all 36 runs |
| A row's third index key is omitted | 1,089 entries instead of 1,241 |
| Jobs ignore the payment hold | 87 visits in the hold, and **584 credits paid twice** |

**The whole set** of 15 scenarios passed at `8ccf177b`, at its first attempt, on cores that it shared with CI. The twelve older ones offered 156 or 173 operations a second, which is 55% of the capacity at their start.
In one, the only deployment compiled for 58 s and the recorder gave it up at 60 s, so that run has no verdict on deployments. Lost payments became tracked after that commit, so the books' check lost its exception for them, and the three new scenarios ran again.

**Not checked.** Separate machines, tenants, more than four partitions, a visit that calls a module, a return after `final`, and a second payment under one key, which the stub never forgets.

## Independent check of protocol 5

A model that wrote none of the product ran a separate recorder with 34 checks, one scenario at a time, with new seeds. It had four shared cores, on a machine with a load average of 28 to 141.
No run lost an acknowledged command, ran one twice, paid twice or gave a wrong read, and none failed on latency. It found [one wrong error code](bugs/fenced_id_reports_conflict.md), which is open.

| Commit | Scenario and seed | Faults | Acknowledged commands | Result |
|---|---|---|---|---|
| `e2663249` | 40% of the writes share an ID, 9101 | 5: links, pauses, kills | 4,670 | Passed |
| `e2663249` | Upgrade from `3cee434d` with mixed builds, 9102 | 7: links, kills | 15,123 | **`id_conflict` failed 8 times** |
| `e2663249` | Shared IDs; upgraded early, and finalized 30 s later, 9108 | 5: links, kills, a cold start | 7,496 | Passed |
| `e2663249` | Cold starts under overload, 9103 | 4 | 4,026 | Passed |
| `e2663249` | Restores that voided 354 answers, 9114 | 2, and kills | 7,003 | Passed **after a correction of the record** |
| `e2663249` | Three nodes, 9105 | 8: power loss, reboots, disks | 13,700 | Passed |
| `e2663249` | The Go client, 9106 | 6: links, kills, a reboot, replaced disks | 74,989 | Passed |
| `e2663249` | Restarts under overload, 9109 | 5 | 6,595 | Passed |
| `e2663249` | IDs at the end of the retention, 9107 | 6: kills, power loss, replaced disks | 17,577 | Passed |
| `e2663249` | Snapshots, 9110 | 5: old disks, a stale majority | 5,855 | Passed |
| `0a1bca69` | Hot accounts and clock steps, 9115 | 5: links, pauses | 12,174 | Passed |
| `0a1bca69` | Cold starts under overload, 9116 | 6 | 6,489 | Passed |

- **The eight failures** were conflicts with a request that never committed, which is [a bug of `3cee434d`](bugs/conflicting_request_runs_after_refusal.md). All came while nodes of that release still ran; the 184 later conflicts were right.
- **"Passed" hid the find.** The recorder skips that check in a run with a cold start. A separate script counted 5, 52, 9, 2 and 7 uncommitted IDs with both `too_old` and `id_conflict` in seeds 9103, 9108, 9114, 9105 and 9116.
  Seeds 9101 and 9115 had no cold start, and none among 2,208 IDs. Seeds 9103 and 9116 each had two more uncommitted IDs without a `too_old`; in 9103, the first request's answer was lost in a crash.
- **The restore first failed four checks 50 times,** because the recorder kept look-ups and proofs from before a restore. Without those that the restores' reports declare void, the same record passed.
- **An earlier restore run, 9104, has no verdict.** It was stopped in its final reads. Its readers of the feed had no handling of `cursor_lost`, so in 9114 they began after the last restore.

**Not checked.** Zones, moves of replicas, the TypeScript client, tenants, jobs, expiry, later payments, and commits after `0a1bca69`. Each run had only 35 to 60 s of random faults.

## Independent check of replication, overload and catching up

A model that wrote none of the product ran these at `3d0c8f10`. No run lost an acknowledged command, ran one twice, paid twice or gave a wrong read.
Other cores ran CI, and during the first minutes the host took up to 30% of the processor time.

### The checker near capacity

Each run had four cores for five nodes, the stub and the checker. Its data was on tmpfs for lack of disk space, so an fsync cost nothing.
Single trials of 20 s without faults served 7,500 operations a second at an offered 8,500, and 5,600 at 16,000. With `reference` and `archive-location`, which add load, one served 5,200 at 6,000.
The runs at 4,200 are thus at 80% of the last figure. Together they have every fault of `all`; no single run had them all.

| Seed | Rate | Faults | Acknowledged commands | Longest fault, with its recovery | Result |
|---|---|---|---|---|---|
| 12802 | 4,200/s | `kill-all-damaged`, two restart faults, `full-disk`, `rollback-lagging`, `effects-pause`, `gateway-down`, `archive-location`, `reference`, `restore` | 387,361 | `restart-processes`, 48 s | Passed |
| 12804 | 4,200/s | Stuck disks and states, `rollback-state`, `restart-rejoin`, `gateway-forget`, `gateway-errors`, `archive-location`, `reference`, `restore-backlog` | 311,027 | `rollback-state`, 52 s | Passed |
| 12806 | 4,200/s | `wipe`, `corrupt`, `rollback`, `snapshot`, `power-loss`, `kill-all`, the clocks, `restore-latest` | 213,818 | `corrupt`, 28 s | Passed |
| 12808 | 4,200/s | Kills, pauses, cuts, `truncate`, `slow-disk`, `deploy`, `gateway-limit`, `gateway-drop` | 376,045 | A kill of two nodes, 19 s; of one, 10 to 12 s | Passed |
| 12801 | 6,000/s | Those of 12806 and 12808, without bulk calls | 1,019,591 | `snapshot`, 163 s | **`minority` failed once**; the other 15 checks passed |
| 12802 | 6,000/s | Those of 12802 and 12804 | | `full-disk`, 110 s | **No verdict.** Stopped after 5 of its 11 node faults, since it could not end in time |

Wrong guess: 6,000 was meant as 80% of 7,500. But that trial had none of the load that the faults' settings add, so both runs at 6,000 were beyond capacity, with no idle time on their cores.
In seed 12801, one of 23 writes to a minority got `outcome_unknown` after 2.03 s instead of within 2 s. The likely cause is the wait for a processor, which that limit excludes; it was neither traced nor repeated.
At 4,200, the slowest of 65 such answers took 1.82 s.

### The recorder

Seed 12801, with 60 s of faults each. All ten runs passed at their first attempt.

| Scenario | Faults | Acknowledged commands |
|---|---|---|
| Three zones, round trips up to 100 ms | 4 | 13,001 |
| A log of 2 MiB, so that replicas replay retained files (166 reads of them, 2 snapshots) | 8 | 8,292 |
| The Go client | 8 | 70,739 |
| Shared IDs, without and with cold starts | 7 and 10 | 8,702 and 11,929 |
| Overload: hot accounts, cold starts, and the end of the retention | 9 each | 26,364, 10,842 and 29,411 |
| Three nodes: power loss, reboots, disks | 10 | 15,190 |
| `submit --file`, the TypeScript client and the feed, with killed clients | 21 | 76,347 lines of files |

The recorder has two more checks: only `overloaded` has `Quorate-Excess-Load`, and no ID gives `id_conflict` after it has [ended as `too_old`](bugs/fenced_id_reports_conflict.md). The second fails at `eea20bed`.

Of the testers' 14 scripts for slow regions, catching up and overload, 13 passed. That of [the distant replica](bugs/distant_replica_never_catches_up.md) ended with a set-up error: it waits for a snapshot, and the replica now replays the log.
A copy that waits until the replica is current passed after 19 s.

**Not checked.** Separate machines, 64 partitions, the faults `region` and `region-link`, mixed builds, `max_concurrency`, and the clients' limit of 1 s on a wait for capacity.

## Independent check of protocol 6

A model that wrote none of the product ran a separate recorder with 34 checks, on four cores of a machine with a load average of 24 to 143. The fifth release built two of the five module versions that the runs deployed in turn.
No run lost an acknowledged command, ran one twice, paid twice or gave a wrong read. Three of the 16 failed a check of time. The checker detected each of 42 edits of one record.

| Commit | Scenario | Faults | Acknowledged commands | Result |
|---|---|---|---|---|
| `d1862b5f`; `2562ec49` | Upgrade from `0ce8378c`, with a random build at each restart, finalized during faults | 8; 8 | 31,910; 17,607 | Passed |
| `d1862b5f` | The same with a small log and larger rows; in three zones | 6; 9 | 14,027; 9,175 | Passed |
| `d1862b5f`; `8f9feefe` | A backup by the fifth release, restored through that upgrade | 11; 10 | 22,872; 20,630 | Passed |
| `d1862b5f` | A restore through a cold start and deployments | 11 | 17,389 | Passed |
| `d1862b5f`; `8f9feefe` | Cold starts under overload | 6; 5 | 15,902; 14,656 | Passed |
| `d1862b5f`; `8f9feefe` | Lost zones with `zone_order`, beside `partition list` | 6; 6 | 5,252; 5,724 | Passed |
| `d1862b5f`; `8f9feefe` | 40 sessions across 16 partitions, with delayed followers | 7; 7 | 4,524; 5,889 | **`latency` failed 20 times**; passed |
| `2562ec49` | IDs at the end of the retention | 7 | 20,643 | Passed |
| `2562ec49` | One serial node beside two with workers, in an overload | 3 | 40,639 | **`recovery` failed** |
| `2562ec49` | Moves of replicas, in an overload | 3 | 8,997 | **`latency` failed 7 times** |

- **The late answers** took 3 to 4 s. In the first run three other clusters and a simulation shared the cores, and the nodes logged stalls; the same seed passed alone. The second ran at a load average above 100, and was not repeated.
- **The serial node** was not ready within 90 s of a restart, and caught up after the load. That is the open [`slower_follower_stays_behind`](bugs/slow_follower_never_catches_up.md).
- **The restores** voided 125 to 504 answers each. None of those commands was kept or paid, and none was acknowledged before `lost_after`.
- **Declared updates** stored equal rows on the fifth release, and with this build under protocols 5 and 6, in 23 cases: overflows, fields of a later version, an index on updated fields, and sizes around 16 KiB.
- **Reading the code** found two faults of placement: [healing that waited](bugs/healing_waits_on_a_node_with_room.md), and [a leadership that kept moving after a rollback](bugs/stale_acting_leader_after_rollback.md).

**Not checked.** The log of reads, the command gate, spares, jobs, expiry, tenants, the clients, and the feed across a restore. Each run had only 40 to 70 s of random faults.
