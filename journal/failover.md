# Failover

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/failover.md` shows describe commit 9f5161b, which was reverted.

## Problem

On 300 two-core machines, the longest gap between a partition's receipts was 544 ms when a zone was killed, 747 ms when one was
paused, and 1.6 s when ten more processes restarted during that pause. The targets are 250 and 500 ms.

A zone holds two of five replicas. Its loss leaves no spare voter, so an election needs every survivor, and only the longest log can win.
A single failed leader hides most of what follows.

## Method

| Setup | Description |
|---|---|
| Machines | 18 processes on nine two-core VMs, three zones, TLS, 9 partitions, 2,000/s, provider skew 0.5, payouts delivered. Round trip 2.1 to 3.9 ms at p50. `128a0d1` and `dba24d6` alternately, three runs each, every answer checked. |
| Local | 60 processes, 24 partitions, TLS, 3,000/s, 1.5 ms added to accepted connections. The machine was saturated by builds, so only its counts are reported. One run each. |
| Simulated | `go test ./internal/protocol/replica -run 'ElectionTimes\|ReturnOfAQuorum' -v -election-seed-count 300`. Messages take 3 ms at p50 and 9 ms at p99. |

A temporary patch logged each stage. The VMs' clocks differed by up to about 50 ms, so only differences within one process are exact.

## Result on the machines

Longest gap in ms, for each run.

| Fault | Before | After |
|---|---|---|
| Leader killed | 104, 79, 162 | 86, 95, 81 |
| Zone killed | 80, 152, 159 | 86, 96, 97 |
| Leader paused | 339, 336, 374 | 312, 331, 296 |
| Zone paused | 568, 440, 414 | 371, 432, 326 |
| One more process killed and started during that pause | 1,078, 765, 1,258 | 976, 772, 1,158 |
| Rolling restart, no failed command | 70, 212, 122 | 95, 84, 127 |
| Deployment of 37 s, no failed command, one run | | 72 |

Every pair of ranges but that of the paused leader overlaps: the changes remove tails, and a run had only two to four elections for each zone fault. The
127 ms had no change of leader. On 300 machines the gap is the worst of 21 elections, which the simulated percentiles describe better.

## Stages

| Stage, after the changes | Killed | Paused | Handover |
|---|---|---|---|
| Detection; for a handover, draining | Within the clocks' error | 250 ms | 3 to 5 ms |
| Wait before the first campaign | 0 | 25 ms | |
| Pre-vote and vote | 9 to 17 ms | 9 to 20 ms | 7 to 13 ms |
| The trailing followers catch up, and the term's first entry commits | 7 to 29 ms | 7 to 23 ms | 5 to 6 ms |
| First release | 6 to 20 ms | 1 to 16 ms | 4 to 14 ms |
| From the client's leader notice to its first receipt | 10 to 29 ms | 13 to 64 ms | 23 to 34 ms |

Handovers are medians of 26 in a run; the others are ranges of the traces that I read.

The 568 ms before the changes: two survivors suspected the leader at 201 and 247 ms, and campaigned at 253, 320 and 394 ms. The third
did not use the fast timeout, and dropped all three pre-votes until its lease ended at 415 ms. The retry came at 506 ms.

The 1.2 s of a zone cut at `10794c2` was not reproduced. The same mechanism gives 881 ms in the simulation, before any handshake.

## Elections

Simulated time from the fault until another replica leads, as p50 / p99 in ms.

| | Leader killed | Zone killed | Zone silent | The same, one follower stalled recently | A restart restores the quorum |
|---|---|---|---|---|---|
| Before | 64 / 124 | 84 / 289 | 319 / 385 | 519 / 854 | 150 / 516 |
| **Committed** | 53 / 77 | 65 / 105 | 308 / 348 | 344 / 400 | 60 / 148 |
| First version | 53 / 77 | 65 / 105 | 286 / 325 | 296 / 353 | 60 / 148 |
| The first, but early pre-votes are dropped | 56 / 91 | 75 / 140 | 294 / 342 | 328 / 385 | 60 / 148 |
| The first, but a longer log waits for its turn | 56 / 111 | 73 / 140 | 299 / 363 | 308 / 440 | 74 / 341 |
| The first, but no candidate yields | 53 / 335 | 65 / 383 | 287 / 587 | 297 / 556 | 62 / 1,194 |
| The first, but peers' pre-votes shorten no lease | 53 / 77 | 65 / 105 | 286 / 325 | 465 / 534 | 60 / 148 |

The first version campaigned at 250 ms, and let one peer's pre-vote end a busy follower's lease. I expected no cost, since the leader
really had been silent. With every process stalling at random (exponential lengths and intervals), the new terms an hour were:

| Mean stall, and interval | Before | First version | Committed |
|---|---|---|---|
| 40 ms, 1 s | 6 | 16 | 7 |
| 80 ms, 2 s | 31 | 84 | 49 |
| 100 ms, 10 s | 39 | 47 | 42 |

These cover three simulated hours, and one for the first version; returns to the preferred leader count too. So the committed version waits 25 ms more, and
a busy follower accepts only the pre-votes of all others that a majority needs. Part of the cost remains under heavy stalls.

Two more rules. A dead leader's last message could arrive after the hint of its end, and cancel the campaign: 276 ms in its test, now under 100.
And a replica that is behind with applying campaigns last; that gain was not measured.

## Connections

A new leader contacts every other leader, and each dials back: 126 TLS handshakes with 64 partitions.

| Option | Verdict |
|---|---|
| Dial when the leader falls silent | No time after a kill, and a false alarm adds load to a loaded cluster. Not built. |
| Connect one designated successor | The longest log wins, and that follows the selection of followers. Not built. |
| Connect followers to the current leaders | Every follower would dial each new leader, a larger burst. Not built. |
| **Connect all nodes with replicas, at a constant rate, without pings** | 78 KiB a peer, measured without TLS |

| | Before | After |
|---|---|---|
| Dials within 1.5 s of a zone's pause: local; machines | 354; 15, 25, 9 | 1; 0, 0, 0 |
| From a handover's start until every channel has answered, median, machines | 99, 120, 93 ms | 42, 50, 53 ms |
| Dials within 1.5 s of a killed zone's return, local | 700 | 1,443 |

The last row is the price: handshakes move from the failover to the start of a process. A node of 300 needs 15 s to connect to all,
and [is spared leadership meanwhile](#restarted-nodes).

The Go client connects to a silent leader's replicas during the timeout. A stream to every node would cost five heartbeats a second each, and a
copy of every leader notice. It saves two round trips and a handshake; that was not measured by itself.

Gateway connections are not opened ahead. No receipt waits for one, and a call on a connection that the gateway has closed has an unknown outcome.
Compiled code and row caches need nothing, because every follower executes every command.

## Gossip

Each new leader made every node send a full heartbeat to every neighbor, which replied with its clock. Nodes now relay only the changed claims.
300 simulated nodes, in the second after the loss of a zone (`go test ./internal/protocol/node -run OfAZone -v -node-count 300`):

| | Messages | Bytes |
|---|---|---|
| No fault | 49,800 | 49 MB |
| Before | 130,582 | 160 MB |
| After | 90,869 | 35 MB |

The simulation charges no CPU time, so it shows no gain in the gap.

## A restart without a spare voter

The group has no quorum until the process confirms entries again, so the gap is the time of its start.

| Stage, three runs on the machines | ms |
|---|---|
| From the kill until the new process runs | 84 to 111 |
| Open the store, which verifies the whole log | 241 to 319 |
| Listen | 52 to 75 |
| Handshakes, a trusted clock, resumption | 60 to 143 |
| Load the module and apply the log, beside any election | 277 to 676 |

Instrumentation was two thirds of the CPU time of a load from the cache, so its output is now cached too. `BenchmarkLoad/cached` on two threads went from
202, 218 and 226 ms to 105, 105 and 106 ms. The gap's change is within the spread of the runs.

Tried and dropped: populating the huge pages a second later. Each fault holds the address space's lock for up to 9 ms, and `strace` showed each `mmap` of the start
waiting for one. Ten local starts each were ready after 323 to 1,073 ms, against 271 to 739 ms: within the spread, and the faults would then hit commands.

## Restarted nodes

The first run of protocol 2 on 300 machines had stalls of 336 to 502 ms in a rolling restart, and four times the normal p99 when killed leaders
returned. Its logs and its record of every operation show three causes. [cluster-runs.md](cluster-runs.md) has the run after the changes.

| Evidence | Cause | Change |
|---|---|---|
| The 502 ms began 26 ms after a third follower of partition 0 was told to stop. The other two had restarted 4.8 and 1.9 s earlier, and the first still logged a stalled apply loop afterwards. | A node was ready at the commit index of its start. With cold caches, it needs seconds more for what was committed meanwhile. The leader counts it as current by its log, but a release needs its digest. | `/readyz` waits until the apply loop has once been within a tick of the commit index. |
| The p50 of all commands rose from 9 to 15-17 ms. The hot leader logged about 40 lost or new connections a second, and nodes logged 23 times that their process stalled. | Each restart costs every node a standby connection in each direction, and probes for a duplicate. That load follows the restarts a second, here 25, and not their share of the cluster. | At most 8 nodes restart at once, instead of 37. |
| The second in which a node led again, 5 s after its start, had a p99 of 104 to 345 ms. Leaders that returned after a cut, with their old process, cost half as much over 5 s. | Assumed: by then a node had dialed only a third of its peers, and went on with 40 handshakes a second while it led. | Planned handovers avoid a node until it has dialed all peers. Five nodes need 0.2 s for that. |

Neither of the last two can be measured on a few machines, so their gains are known only from that run, on other machines.

### On twelve machines

Twelve two-core machines in three zones, two partitions, TLS, every answer checked. Cells list alternating repetitions.

| Populating the huge pages; the hot leader starts 8 s after its kill, at 5,600/s | From resumption to a loaded module, ms | From the start until caught up, s |
|---|---|---|
| At once, as before | 1,026; 484; 281 | 5.2; 5.0; 6.6 |
| **For a tenth of the time** | 166; 230; 174 | 3.2; 4.6; 4.9 |
| No huge pages | 103; 135; 312 | 3.8; 4.1; 5.6 |

At once, it took a whole core in the kernel for the first 2 s. A process without huge pages is slower to die: the gaps
after its kill were 139, 219 and 175 ms, against 56 to 90 ms in six others.

With the hot leader 85% busy, two rolling restarts after the changes had stalls of 66 and 62 ms. Before them, at a lower load, three had 33 to 67 ms.
So twelve machines did not reproduce the miss.

Wrong guesses:

- **Cold caches would slow a returned leader.** With the leader 80% busy, a temporary build delayed its return until 15 s after its start. The worst 5 s had a
  p99 of 83, 123 and 73 ms, against 62, 144 and 101 ms after 6 to 11 s. Both followed the host's steal time, which rose from 4% to 20%. So there is no fixed delay.
- **A replica that is behind would be selected to confirm, or would get leadership.** Both already require an apply loop that is current.
- **The compiler's process would cause a deployment's stall,** since it starts at normal priority. With `SCHED_IDLE` set at its start, the slowest command around the
  staging entry took 59 to 142 ms, against 52 to 123 ms, in six deployments each. That entry has 0.8 MB, and decompressing and hashing it holds
  the leader's apply loop for 13 to 54 ms, and a follower's for 5 to 22 ms.

Not changed: a follower that returns is sent the log as fast as it acknowledges. That coincided with stalls of 73 and 79 ms.
