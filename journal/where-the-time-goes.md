# Where the time goes

## The question

At 50,000 commands a second on 15 eight-core machines in three regions, the p99 was 2 to 14 times the floor's, with half of the cores idle. In which phase, and on which machine, does a slow command wait?
One machine cannot answer it: 15 nodes saturate its cores below that rate, and it has neither separate disks nor hosts that stall one machine at a time.
The smallest cluster that answers it has those 15 machines, two generators, an archive location in each region and one stub.

The run used `b130cf60` with a [trace](#method), on AMD EPYC virtual machines with round trips of 25 (a to b), 45 (a to c) and 65 ms. It had 64 partitions, TLS, bulk payouts,
a dedup retention of 3 minutes, and the standard workload on 600,000 new members a trial, with 5% strong reads beside it. No command failed, and all checks passed. Times are in ms.

## How long it took, and the limit

Distance alone costs 25 ms, and 50 across partitions. The limit is `bench/peers/floor`, which ran on the same machines for as long, just before each trial. Cells are p50; p99 of all commands of one generator.

| Trial | Generator | Its stolen cores: floor; Quorate | Single: floor | Quorate | p99 ratio | Cross: floor | Quorate | p99 ratio |
|---|---|---|---|---|---|---|---|---|
| 1: 50,000/s, 60 s | g0 | 0.4; 0.7 | 29; 43 | 37; 67 | 1.6 | 57; 79 | 75; 117 | 1.5 |
| | g1 | 2.9; 0.7 | 33; 68 | 37; 69 | 1.0 | 62; 99 | 75; 119 | 1.2 |
| 2: the same | g0 | 0.3; 2.1 | 29; 46 | 42; 81 | 1.8 | 59; 85 | 84; 146 | 1.7 |
| | g1 | 0.2; 0.4 | 29; 46 | 37; 73 | 1.6 | 59; 85 | 79; 138 | 1.6 |
| 3: the same | g0 | 0.9; 0.5 | 28; 37 | 34; 57 | 1.5 | 56; 69 | 68; 105 | 1.5 |
| | g1† | 3.4; 3.9 | 42; 117 | 45; 190 | 1.6 | 69; 145 | 80; 226 | 1.6 |
| 4: 100,000/s, 30 s | g0 | 0.7; 1.3 | 29; 40 | 48; 259 | 6.4 | 59; 75 | 99; 364 | 4.9 |
| | g1 | 1.4; 1.4 | 30; 41 | 45; 303 | 7.3 | 59; 76 | 93; 389 | 5.1 |

† Left out below. With it, 68% of the slowest commands' time beyond the distance is that generator's own, and the pooled single p99 is 91 instead of 74.

**These hosts were quiet:** they took 9% of the nodes' cores, against 15% to 25% in the run that raised the question. The ratios therefore show no gain of the code, and that run's p99 of 600 ms did not recur.

## The table

Each sampled command's time is divided along its critical path, so a column adds up. "Typical" is the mean of the commands from p45 to p55, and "slowest" that of those above p99, in trials 1 to 3.
The deciding follower is the one whose acknowledgement and digest complete the majority; "its" means that follower's. A cross command has two entries, whose phases are summed.

The machine column takes each machine's p99 of the phase for single commands, and gives the median machine and the last. Only seven lead, and about as many decide, so the last is also the 90% mark.

| Phase | Single: typical | Slowest | Cross: typical | Slowest | By machine: half; last | At 100,000/s, slowest: single | Cross |
|---|---|---|---|---|---|---|---|
| Generator and client's queue | 1.9 | 4.4 | 1.7 | 3.2 | 8.2; 16.8 (n11) | 169.0 | 96.0 |
| Refusals and retries | 0.0 | 0.9 | 0.1 | 0.7 | 0.0; 0.0 | 5.9 | 14.6 |
| Client to leader | 1.6 | 6.2 | 1.7 | 4.9 | 9.9; 16.9 (n11) | 6.3 | 6.0 |
| Wait for the tick and the apply loop | 2.2 | 4.4 | 4.6 | 6.5 | 6.2; 9.4 (n4) | 9.1 | 11.1 |
| Locks, full routes and restarts | 0.0 | 3.9 | 0.0 | 8.4 | 0.0; 0.1 | 8.3 | 11.6 |
| Wait for the window | 0.0 | 4.6 | 0.0 | 4.3 | 0.0; 4.9 (n13) | 16.9 | 103.7 |
| Proposal to append | 0.3 | 0.5 | 0.6 | 0.7 | 0.9; 1.1 | 0.5 | 0.8 |
| Not yet sent to the deciding follower | 0.0 | 0.9 | 0.0 | 0.8 | 0.2; 0.3 | 9.4 | 10.6 |
| Distance to it and back | 24.9 | 25.9 | 49.7 | 50.2 | 25.0; 45.0 (n13) | 29.7 | 54.8 |
| Way there, beyond the distance | 1.1 | 8.0 | 2.8 | 14.3 | 13.6; 23.6 (n14) | 12.3 | 17.7 |
| Its Raft loop | 0.2 | 0.4 | 0.5 | 0.7 | 1.8; 2.5 | 4.2 | 4.8 |
| Its wait for a sync to begin | 0.5 | 1.9 | 1.1 | 3.5 | 6.2; 8.9 (n11) | 2.8 | 4.4 |
| Its write and sync | 0.8 | 2.4 | 1.9 | 4.6 | 6.7; 10.5 (n11) | 4.3 | 6.5 |
| Its wait to execute, beyond the sync | 0.1 | 0.1 | 0.1 | 0.2 | 0.9; 1.6 | 7.5 | 9.7 |
| Its wait for the commit, to execute | 0.0 | 5.2 | 0.0 | 1.8 | 0.0; 28.9 (n5) | 9.1 | 11.9 |
| Its execution, beyond the sync | 0.1 | 0.5 | 0.1 | 0.3 | 0.5; 2.3 | 3.1 | 4.7 |
| Way back, beyond the distance | 0.7 | 5.1 | 1.9 | 9.0 | 10.9; 16.5 (n13) | 9.0 | 15.6 |
| A follower that executed a trailing batch | 0.0 | 0.1 | 0.0 | 0.1 | 0.0; 0.0 | 2.1 | 1.5 |
| Leader's sync, beyond the quorum | 0.0 | 0.0 | 0.0 | 0.0 | 0.0; 0.0 | 0.0 | 0.0 |
| Commit | 0.1 | 0.3 | 0.3 | 0.4 | 0.8; 1.3 | 0.2 | 0.4 |
| Leader's execution, beyond the commit | 0.0 | 0.0 | 0.0 | 0.0 | 0.0; 0.0 | 0.1 | 0.1 |
| Digest confirmation and release | 0.5 | 1.2 | 1.0 | 1.8 | 2.2; 4.6 (n11) | 7.3 | 9.2 |
| Channels between leaders | 0.0 | 0.0 | 4.8 | 28.3 |  | 0.0 | 47.9 |
| Reply's batch | 0.6 | 1.2 | 0.6 | 0.9 | 2.6; 3.7 | 1.9 | 1.6 |
| Leader to client | 1.6 | 7.3 | 1.7 | 5.6 | 14.1; 21.8 (n11) | 5.1 | 4.2 |
| **Total** | **37.1** | **85.4** | **75.4** | **151.3** |  | **324.0** | **449.3** |
| Commands in the sample | 8286 | 829 | 4516 | 452 |  | 547 | 296 |

"Client to leader", the ways there and back, and "leader to client" run from one process to the other. They include the sender's write, the tunnel and the receiver's wake-up, which the trace does not separate.

| Single commands, and steps that overlap | Half | 90% | 99% | Last |
|---|---|---|---|---|
| The whole command (cross) | 37 (75) | 51 (100) | 74 (133) | 234 (500) |
| Leader: append to synced; to executed | 1.5; 0.6 | 3.9; 1.5 | 11; 5.2 | 61; 64 |
| Deciding follower: append to synced; to executed | 1.0; 0.8 | 3.6; 1.7 | 11; 4.7 | 42; 64 |
| Proposal to the first follower's confirmation | 7 | 30 | 37 | 78 |
| To the second, which releases the entry | 28 | 36 | 55 | 129 |
| To the third; the fourth, which both trail | 90; 102 | 116; 142 | 144; 240 | 257; 577 |

## What the machines did

**They mostly waited.** Of a typical command's 37 ms, 25 are distance, 5 other transit, 4.7 waits for ticks and batches, 1.3 disk, and about 1 the loops and execution. The leader's own sync is almost never on the path.

| Share of the 120 cores | Computing | The node's system calls | Kernel, tunnels and samplers | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|
| 50,000/s | 16% | 4% | 8% | 3% | 9% | 60% |
| 100,000/s | 26% | 5% | 8% | 3% | 8% | 49% |

Sending is part of the second and third columns: the nodes sent each other 135 MB/s at 50,000/s. They used 475 µs of CPU a command. A leader's log was syncing for 44% to 51% of the time.

| Node | Leads, % of commands | Their p50; p99 | Decides, % | Share of the slowest 1%'s time beyond the distance, % | Cores: node | Other | Stolen | Idle | Sync p50; p99 |
|---|---|---|---|---|---|---|---|---|---|
| n1 (a) | 14 | 37; 74 | 0 | 10 | 2.3 | 0.9 | 0.9 | 3.4 | 0.7; 5.9 |
| n4 (a) | 24 | 38; 76 | 0 | 13 | 2.4 | 0.9 | 0.7 | 3.5 | 0.6; 5.3 |
| n7 (a) | 18 | 33; 57 | 0 | 1 | 2.0 | 0.8 | 0.4 | 4.2 | 0.5; 2.9 |
| n10 (a) | 15 | 34; 57 | 0 | 1 | 2.2 | 0.9 | 0.1 | 4.2 | 0.5; 2.5 |
| n13 (a) | 25 | 42; 78 | 5 | 22 | 2.3 | 1.0 | 0.8 | 3.5 | 0.7; 5.4 |
| n2 (b) | 0 |  | 35 | 10 | 1.4 | 0.4 | 0.2 | 5.7 | 0.5; 2.6 |
| n5 (b) | 0 |  | 3 | 4 | 1.4 | 0.7 | 1.5 | 4.2 | 1.3; 10.7 |
| n8 (b) | 0 |  | 32 | 0 | 1.2 | 0.4 | 0.1 | 6.0 | 0.4; 1.6 |
| n11 (b) | 2 | 47; 102 | 15 | 14 | 1.5 | 0.7 | 1.2 | 4.4 | 0.8; 7.2 |
| n14 (b) | 3 | 40; 70 | 9 | 5 | 1.5 | 0.6 | 0.5 | 5.1 | 0.6; 3.6 |
| n3 (c) | 0 |  | 0 | 0 | 1.1 | 0.5 | 0.6 | 5.7 | 0.8; 5.2 |
| n6 (c) | 0 |  | 0 | 0 | 1.3 | 0.3 | 2.6 | 3.7 | 0.5; 28.8 |
| n9 (c) | 0 |  | 0 | 0 | 1.2 | 0.4 | 0.3 | 5.9 | 0.8; 3.7 |
| n12 (c) | 0 |  | 0 | 0 | 0.9 | 0.3 | 0.3 | 6.3 | 0.6; 4.0 |
| n15 (c) | 0 |  | 0 | 0 | 0.9 | 0.4 | 0.3 | 6.3 | 0.5; 2.9 |

The generators have the remaining 19% of that time. A link's time counts half for each end.

Placement matters as much as steal time. A group's replicas are n1 to n5, n6 to n10, or n11 to n15. n13 is the only one of its five in a, so it leads 21 partitions, and each entry needs **both** n11 and n14, or c.
n7 and n10 need only the quiet n8, and have the lowest p99, 57. n6 lost the most cores and delayed nobody, since no quorum needed it.

## Why the slowest were slowest

Each command above p99 at 50,000/s counts for its longest step. "Stolen" is that of the step's machines during the step, and in parentheses 3 s earlier.

| Cause | Single, % | Cross, % | The step, single | Stolen cores | Evidence |
|---|---|---|---|---|---|
| **A host stalls a node** (2 or more cores stolen) | 31 | 23 | 20 | 3.7 (1.5) | Mostly in transit and in syncs, on n11, n13 and n1. |
| A host stalls a generator | 22 | 8 | 22 | 4.1 (2.6) | No node can help that. |
| **Followers execute at commit**, not on append | 19 | 7 | 28 | 0.2 (0.4) | Only on the hottest partition: 6.7% of its commands take a second round trip for the digests. |
| **Placement by load moves leaders to b** | | 33 | 28 (cross) | 3.0 (2.1) | In trial 2, nine left n13 for n14 and for n11, which had more steal time. 8.5% of cross commands had such a leader, and 56% of the slowest. |
| The window is closed | 9 | 6 | 32 | 1.0 (0.9) | 63 of 72 on n13. It follows slow entries, and extends their delay to later commands. |
| Locks | 8 | 14 | 52 | 0.7 (0.9) | A cross command holds its member for over two round trips. |
| A link between nodes is slow, with little steal time | 8 | 8 | 30 to 52 | 0.7 to 1.4 | Half are from n13 to n14. Not explained: the run has no TCP counters. |
| The deciding follower was not selected | 3 | 2 | 25 | 0.9 (0.8) | |
| Others | 2 | 2 | | | |

- **No single cause holds the p99 up.** Among the commands that met no stalled machine, it is 64 and 111 instead of 74 and 133. Without those of leaders in b, it is 73 and 122; without those executed at commit, 71 and 132.
- **Sending to all followers could have directly helped 13%** of the slowest single commands, and 10% of the cross ones: those whose quorum was 15 ms late while a follower in a or b had not been sent the entry. The others had no spare follower nearer than c, or waited elsewhere.
- **Execution at commit has a likely cause in the code.** Above 1 MiB of uncommitted writes (`largeEntryBytes`), `Overlay.IsFull` stops execution on append, and a distant quorum keeps a whole round trip of writes uncommitted.
  `executeEntries` then extends `skippedIndex` with each new entry, so it resumes only once no skipped entry is in flight. At 100,000/s, such periods lasted up to 1.2 s and 130 entries.
  On one overloaded machine, a counter showed both conditions at 5,000/s on one partition, and neither at 3,000/s. It did not show the long periods.
- A node's garbage collection ran in 13% of its stalled steps, against 4% at 3 s earlier. Dedup collection was due from trial 2 on, but these short trials did not show its tail of seconds.

## At 100,000 a second

The cluster held the rate with half of its cores idle. Partition 0 gives way first, and **the Go client spreads its delay**.

| Partition | Leader | Commands, % | p50; p99 | Of the slowest 1%, % | Longest phases, mean |
|---|---|---|---|---|---|
| 0 | n4 | 9.6 | 128; 354 | 45 | Client's queue 31, distance 20, window 16, wait for the commit 12, apply loop 11 |
| 1 | n7 | 5.2 | 43; 155 | 0 | Distance 22, wait for the commit 7, client's queue 5 |
| 2 | n13 | 3.8 | 53; 335 | 14 | Distance 28, client's queue 24 |
| 3 | n1, n4 | 3.1 | 46; 137 | 0 | Distance 25, client's queue 4 |
| 4 | n10 | 2.6 | 43; 118 | 0 | Distance 25, client's queue 4 |
| 5 | n13 | 2.6 | 52; 275 | 2 | Distance 28, client's queue 24 |
| The other 58 | | 73.1 | 44; 247 | 39 | Distance 26, client's queue 9 |

- Partition 0's entries are full, at 130 items and 6.8 ms of execution. 35% of its commands wait for execution at commit, and 20% of partition 1's. Its window closes, and it refuses commands, while its leader has two idle cores.
- 37% of the slowest cross commands waited longest for a window on n4, for 227 ms on average.
- 93% of the slowest single commands waited longest in the client, before their first send, for 177 ms. Many were for n13's partitions, which refused almost none, while n13 lost 2 cores to its host.
  That fits `client/precedence.go`: a partition that is 30 ms slower than at its best counts as congested, and its calls wait until they are three quarters as old as partition 0's oldest. The trace does not separate that wait from the client's others.
- Twelve leaders moved by load during the 30 s, five of them to c.

## What to change first

1. Keep a hot partition executing on append. It costs a round trip at 50,000/s, and fills partition 0's window at 100,000/s.
2. Move a leader to another region only if that lowers its latency.
3. Keep the client from holding one partition's calls for another's backlog when a machine is only slow.
4. Give each quorum a spare: choose replicas so that a leader needs one of two followers in b, and then send to both. Sending to all gains little before that.

[The later runs](tail-at-full-size.md) have the table after these changes. The earlier suspect, sending each entry to only two followers, is the longest step of just 3%.

## Method

[`trace.patch`](where-the-time-goes/trace.patch) is not part of the product. It and the scripts have since been [updated](tail-at-full-size.md#method); the commands below are for their versions at `eea20bed`, and the patch of that commit applies to `b130cf60`. It records one single command in 50 and one cross command in 8, with their entries on every replica that does not trail.
[`run.py`](where-the-time-goes/run.py) runs the trials and samples each machine every 50 ms, and [`analyze.py`](where-the-time-goes/analyze.py) prints the tables. The cluster cost 41 core-hours.

```sh
git apply journal/where-the-time-goes/trace.patch
go build -o bin/quorate ./cmd/quorate && go build -C bench/peers -o "$PWD/bin/floor" ./floor
bin/quorate module build examples/claims -o bin/claims.module && gzip < "$(command -v weed)" > bin/weed.gz
python3 journal/where-the-time-goes/run.py create 7100 64 A1,B1,C1,A2,...,C5 SA,SB,SC G0,G1 STUB
# Copy bin/ and run.py to every host, and run there:
python3 run.py HOST DATA_DIRECTORY OUTPUT_DIRECTORY start floor:f1:50000:60 bench:t1:50000:60:300000 floor:f4:100000:30 bench:t4:100000:30:300000:always export stop
# Unpack all exports into one directory.
python3 journal/where-the-time-goes/analyze.py DIRECTORY t1
```

- **Overhead.** In trials 1 to 3, the trace paused for 10 s of every 30. With it and without, the nodes used 23.7 and 22.7 cores, the intervals' mean single p50 was 37.9 and 37.3, and their mean p99 68 both times. A paused hook still loads one flag.
- **Clocks** differed by up to 18 ms, so the nodes' ticks were not aligned. Times are corrected by the fastest probe of each 10 s, whose round trip was 1 to 3 ms. An error moves time between a link's two directions.
- **The sample** has 82,865 single and 45,153 cross commands at 50,000/s, all complete. At 100,000/s, 14 of 84,250 lack an event. Slow commands come in bursts, so the causes' shares rest on far fewer independent events, on one cluster.
- Steal time has steps of 10 ms, and includes the delay with which an idle core wakes. A step's share of it is a correlation.
