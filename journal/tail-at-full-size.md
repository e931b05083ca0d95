# The tail at full size, before and after

## The questions

1. Why does the loss of region a during a drain at 50,000 commands a second give a gap of 5.3 s and a slow minute?
2. What causes the tail of seconds during dedup collection and drains?
3. What limits the hottest partition at 150,000 a second?
4. After the changes that follow from the answers: which targets hold, with the floor, the previous release and the new build on the same machines?

One 32-core machine cannot answer them: 15 nodes saturate its cores below that rate, and share one disk. The smallest cluster that can has the 15 eight-core nodes of the target,
an archive location in each region, one stub, and three generators, of which each can offer 50,000 a second.

Two such clusters ran, for 45 and 94 core-hours, with the [set-up of the first table](where-the-time-goes.md#the-question) and a dedup retention of 2 minutes.
**Their hosts were overcommitted:** they took 1.0 to 1.7 cores from the average node, and 4 to 5 from the worst nodes and generators. Every trial passed its checks.
Times are in ms. Percentiles are over all commands of all generators, within 2%, and include retries.

## Before: `eea20bed` with the trace, one run

| Question | Answer |
|---|---|
| The gap | **Not the elections**, which ended after 450 to 610 ms. A second after the cut, every group began a comparison of its state, and apply loops wrote checkpoints for it: 3 s of CPU time on n5, whose partition 0 then had a gap of 1,993. Next, n2 took 21 of the 22 leaders of its five nodes, and its loops stalled. |
| The slow minute | Partition 0 exceeded its capacity at a quorum of 65 ms, with 53 ms of execution at commit and 46 of a closed window for each command. The Go client held the other partitions' calls too: its queue was 94% of the slowest commands' 8.3 s. |
| The return | 107 snapshots, one for every replica in a. The last took 89 s. |
| Collection | No tail in 130 s of it. The nodes' CPU time rose from 28 to 32 cores. |
| A drain | 150,000 results a second doubled the nodes' CPU time, with a p99 of 150 to 310. Applying results was 29% of one node's profile, a third of it scans of Pebble for old intents. |
| 150,000 a second | 125,000 were served, with a p99 of 15 to 42 s. Partition 0 waited for its window while its leader had 2.4 idle cores. |

The changes are in [background-tail](background-tail.md), [overload-timeout](overload-timeout.md), [leader-latency](leader-latency.md), [spare-followers](spare-followers.md) and the pages listed beside them.
They landed together, so the figures below are their sum.

## After: `3875e216` against release `3cee434d`

The runs alternated on one cluster, each on new data directories and with its own build's generator: floor, new, old, floor, new with the trace, old, floor, old, new.

| 50,000/s for 60 s | Single: p50 | p99 | Cross: p50 | p99 | Nodes' CPU, cores | Changes of leader |
|---|---|---|---|---|---|---|
| The floor, median generator | 29; 36; 33 | 112; 115; 111 | 59; 72; 68 | 176; 180; 178 | | |
| `3cee434d` | 44; 49; 51 | 133; 169; 138 | 93; 97; 105 | 223; 277; 236 | 25.3; 25.4; 26.3 | 24; 30; 34 |
| `3875e216` | 41; 48; 48 | 68; 121; 91 | 80; 95; 91 | 121; 214; 147 | 28.9; 30.1; 30.2 | 0; 20; 0 |

**The floor is no lower bound on these hosts.** Its leaders are fixed, and one was n10, which lost 4.7 cores in each of its trials; Quorate led almost nothing there. The floor's p99 was 37 to 46 on quiet hosts, so the ratios below flatter.
**The new build costs 15% more CPU time here.** Its leaders send each entry to all followers; no run separated that from the other changes. The nodes sent each other 131 MB/s with both builds.

| Target | Result | Runs | Verdict |
|---|---|---|---|
| p99 at 50,000/s within 2 of the floor's, then 1.3 | Single 0.6; 1.1; 0.8. Cross 0.7; 1.2; 0.8. The release: 1.2; 1.5; 1.2 for single commands. | 3 | Met, against a slow floor |
| p99 at 100,000/s within 2 of the floor's | 141 and 223, against the floor's 148 and 230, for 30 s with the trace. The next row has a worse run. | 2 | Met in one |
| 150,000/s: the excess is refused within 2 s, and other partitions keep their p99 | **Not measured.** `bench --rate` first waits for the cluster's payouts, so two generators waited until the third had ended. Those two then offered 100,000/s for 30 s: nothing was refused, and their single p99 was 183 and 509. | 0 | Open |
| A region is lost during a drain: a gap of 1 s, and p99 within twice the floor's after 10 s | A gap of 1,105 at the cut, and three more of 1.0 to 1.2 s in 32 s. For 35 s the single p99 is 6.7 s: 19 s on partition 0, and 0.8 s on the median one. Then it is 294, and 388 across partitions. The floor did not run without a. | 1 | **Missed** |
| It returns after 70 s: no snapshot | None. The zone counts as returned after 29 s. | 1 | Met |
| Its p99 then within 2 of normal | 251 and 388 meanwhile: below that without a, and 2.9 times the 88 and 131 before the faults. Then 396 and 565, with gaps of 1,609 and 1,177 on partition 0. | 1 | **Missed** |
| p99 in dedup collection at most 1.25 times that before | 121 and 236 in 80 s of it, against 88 and 131: 1.4 and 1.8 times. No interval of 5 s exceeded 446. | 1 | **Missed**, without a tail of seconds |
| Leaders move only where that lowers the latency | 20 in the 138 s after the first minute, and 17 in the next 60 s. Six replicas moved in 270 s, each by a snapshot. | 1 | **Missed** |
| One machine: a stalling follower at most 1.5 times the p99, and with a stalling leader 2 times | Single p99 undisturbed, with the follower and with both: 37, 42, 40; 38, 37, 48; 42, 55, 52. The release, alternately: 37, 70, 94; 36, 80, 118; 55, 74, 100. Periods were shortened to 20 s, of which the last 10 count; in a leader's first 5 s of stalls, the p99 is still 104 to 116. | 3 | Met |
| A run with faults at 80% of capacity passes | Not run: the cluster's time had ended, and its capacity is not known. | 0 | Open |

No leader gave up because its entries did not commit.

## The table

This is the second trial of the new build, with the trace always on. [The first table](where-the-time-goes.md#the-table) explains the columns; its hosts took 9% of the cores, and these 21%.
Distance alone costs 25 ms, and 50 across partitions. The floor's medians were 36 and 72.

| Phase | Single: typical | Slowest | Cross: typical | Slowest | By machine: half; 90%; last | At 100,000/s, slowest: single | Cross |
|---|---|---|---|---|---|---|---|
| Generator and client's queue | 2.6 | 4.2 | 2.6 | 3.7 | 9.9; 12.9; 12.9 (n13) | 27.9 | 19.0 |
| Refusals and retries | 0.0 | 6.4 | 0.1 | 12.6 |  | 1.6 | 1.1 |
| Client to leader | 3.0 | 23.4 | 3.0 | 16.8 | 12.4; 44.4; 44.4 (n13) | 7.6 | 5.7 |
| Wait for the tick and the apply loop | 3.0 | 17.9 | 6.1 | 21.0 | 7.5; 41.5; 41.5 (n13) | 26.3 | 22.2 |
| Locks, full routes and restarts | 0.0 | 2.7 | 0.0 | 2.9 |  | 8.6 | 11.9 |
| Wait for the window | 0.0 | 0.4 | 0.0 | 0.4 |  | 3.1 | 6.9 |
| Proposal to append | 0.4 | 1.5 | 0.8 | 1.5 | 1.1; 5.7; 5.7 (n13) | 0.8 | 1.4 |
| Not yet sent to the deciding follower | 0.0 | 0.6 | 0.0 | 0.2 | 0.4; 1.5; 1.5 (n13) | 0.3 | 0.2 |
| Distance to it and back | 22.8 | 25.5 | 47.3 | 49.4 | 45.0; 65.0; 65.0 (n14) | 30.3 | 58.9 |
| Way there, beyond the distance | 3.9 | 20.5 | 8.3 | 26.9 | 25.9; 36.4; 43.3 (n12) | 9.5 | 16.6 |
| Its Raft loop | 0.5 | 0.9 | 1.0 | 1.1 | 2.3; 7.8; 13.2 (n10) | 2.4 | 3.4 |
| Its wait for a sync to begin | 1.3 | 1.8 | 2.8 | 3.1 | 8.9; 21.8; 23.4 (n10) | 2.2 | 4.3 |
| Its write and sync | 1.5 | 2.0 | 3.2 | 4.1 | 10.0; 20.8; 27.7 (n10) | 1.9 | 3.9 |
| Its wait to execute, beyond the sync | 0.2 | 0.4 | 0.3 | 0.6 | 1.9; 9.4; 14.7 (n10) | 7.9 | 6.4 |
| Its wait for the commit, to execute | 0.0 | 0.0 | 0.0 | 0.0 |  | 0.0 | 0.0 |
| Its execution, beyond the sync | 0.2 | 1.3 | 0.3 | 1.4 | 2.7; 5.5; 8.5 (n10) | 3.0 | 5.1 |
| Way back, beyond the distance | 2.7 | 17.1 | 5.5 | 24.4 | 23.5; 27.8; 29.1 (n10) | 5.7 | 10.9 |
| Commit | 0.2 | 1.2 | 0.4 | 1.2 | 1.0; 4.8; 4.8 (n13) | 0.2 | 0.6 |
| Digest confirmation and release | 0.7 | 12.0 | 1.3 | 12.3 | 4.2; 29.6; 29.6 (n13) | 17.3 | 19.2 |
| Channels between leaders | 0.0 | 0.0 | 7.6 | 70.6 |  | 0.0 | 46.3 |
| Reply's batch | 0.8 | 6.7 | 0.7 | 5.3 | 4.4; 18.6; 18.6 (n13) | 2.6 | 2.5 |
| Leader to client | 3.3 | 11.4 | 3.3 | 7.2 | 16.8; 29.1; 29.1 (n13) | 7.2 | 5.6 |
| **Total** | **47.1** | **158.7** | **94.7** | **266.8** |  | **166.7** | **252.0** |
| Commands in the sample | 5461 | 547 | 2981 | 299 |  | 541 | 298 |

The whole single command took 47 at the median, 67 at p90, 122 at p99 and 454 at most; a cross command 95, 128, 215 and 574.
Clock errors move time out of the distance, which is why it is below 25.

| Share of the 120 cores | Computing | The node's system calls | Kernel, tunnels and samplers | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|
| 50,000/s | 20% | 5% | 7% | 1% | 21% | 45% |

**The machines still mostly wait, and the tail is now the hosts'.** For 87% of the slowest single commands, the longest step was on a node that had lost two cores or more, mostly n13, until its leaders left.
The quarter of the commands that met no such machine had a p99 of 67, and 130 across partitions. Execution at commit is gone, also at 100,000/s, where the window costs the slowest cross commands 7 ms instead of 104, and the client's queue the single ones 28 instead of 169.

## What stands in the way

| Missed row | Obstacle | Measurement |
|---|---|---|
| The loss during a drain | **Leaders gather on few nodes, and a backlog's results share the hot partitions' apply loops.** A node that counts as slow leads nothing, and each partition has only two replicas in a zone. | Before the cut, n4 and n13 led 46 of 64 partitions, and the drain alone had a p99 of 522. After it, n14 led 21, among them partition 0, at 88% of its cores. Applying results was 20% of its profile, and its apply delay reached 1.1 s. The tail ended when partition 0 moved to n8, 34 s after the cut, by when most of the backlog had drained. |
| The return | A handover does not show that the successor's apply loop can carry the partition. | Partition 0 went to n4, whose loop was then logged as stalled, and changed between n4 and n13 four times in 14 s. Both long gaps ended with such a change. Meanwhile five replicas moved back by snapshots. |
| Leaders' moves, and the p99 in collection | A host's stall lasts seconds, and a move's cost lasts until the next move. | n7 answered 27 ms late at second 149, and its 18 leaders went to region b. Cross p50 rose from 90 to about 100 for over a minute. That stall has the worst p99 of the collection period, and a generator lost 4 to 5 cores for most of it, so one run cannot show collection's own share. |
| The median, at 1.3 times the floor's | Transit through stalled hosts | Of 47 ms, 23 are distance, 13 other transit, 6 the client's, the tick's and the reply's batches, and 3 disk. |

## Must not regress

The builds alternated on an otherwise idle 32-core EPYC virtual machine. Cells list the runs in order.

| | `3cee434d` | New |
|---|---|---|
| Five nodes on 10 cores at 20,000/s, `f67ec333`: CPU a claim, µs | 324; 286; 293 | 296; 304; 303 |
| p99 of all commands | 27; 23; 22 | 23; 25; 25 |
| A killed leader at 25,000/s: longest gap | 58; 67; 73 | 68; 78; 470† |
| 35,000/s for 8 s: CPU a claim, µs (p99) | 237 (45); 226 (36); 232 (41) | 264 (75); 258 (73); † |
| 105,000/s for 8 s: claims a second | 44,661; 51,707; 50,754 | **38,219; 39,194**; † |
| p99 of the time to a refusal there | 157; 156; 154 | 130; 101; † |

† The processors waited 1,220 s for the host in this run, against at most 11 s in the others. Its gap was 1,184 before the kill, and it timed out in the overload.

Those two runs suggested that goodput in overload was a fifth below the release's, and that a claim near capacity cost 13% more. **A later comparison showed neither.**
Seven commits ran in turn, three times, with `--duration 6s` on another idle machine of that kind, whose processors waited 1 s for the host in each round:

| Commit | Receipts a second at 105,000 offered | CPU a claim at 35,000/s, µs |
|---|---|---|
| `3cee434d` | 45,246; 45,994; 40,504 | 243; 231; 253 |
| `c2c4688d` | 42,819; 47,093; 48,128 | 227; 225; 249 |
| `8206f273` | 46,297; 47,454; 53,777 | 235; 236; 226 |
| `5669f751` | 43,573; 42,229; 51,651 | 262; 249; 231 |
| `eea20bed` | 45,105; 47,589; 46,376 | 240; 253; 249 |
| `51f0597c` | 45,586; 45,129; 43,239 | 262; 255; 267 |
| `81e2eb93` | 48,550; 43,518; 49,196 | 255; 247; 234 |

One commit's runs differ by up to a fifth, as much as the supposed loss. In CPU profiles of the first and the last commit under overload, no function outside the handlers' execution gained more than about 1% of the samples.
The wrong guess was to read a cause into two runs.

Not run again: the drain of two million payouts through kills, 300 nodes, a power loss on 15 machines, and the release at 100,000/s, at 150,000/s and through the region's loss.

## Method

[`run.py`](where-the-time-goes/run.py) runs the trials. [`histograms.go.txt`](where-the-time-goes/histograms.go.txt) reduces each generator's record, and [`timeline.py`](where-the-time-goes/timeline.py) merges them into intervals.
[`trace.patch`](where-the-time-goes/trace.patch) now applies to `3875e216`, and [`analyze.py`](where-the-time-goes/analyze.py) prints the phases.

```sh
go build -o bin/new/quorate ./cmd/quorate && bin/new/quorate module build examples/claims -o bin/new/claims.module
go build -C bench/peers -o "$PWD/bin/floor" ./floor
cp journal/where-the-time-goes/histograms.go.txt /tmp/histograms.go && go build -o bin/histograms /tmp/histograms.go
gzip < "$(command -v weed)" > bin/weed.gz
python3 journal/where-the-time-goes/run.py create 7100 64 A1,B1,C1,A2,...,C5 SA,SB,SC G0,G1,G2 STUB 2m
# Copy bin/ and run.py to every host, and run there:
python3 run.py HOST DATA_DIRECTORY OUTPUT_DIRECTORY floor:f1:50000:60 start bench:t1:50000:400:200000 export stop
# Unpack all exports into one directory.
python3 journal/where-the-time-goes/timeline.py DIRECTORY t1 5
```

In the long run, collection began at about second 110. The gateway was down from second 198 to 258, while 2.8 million payouts queued, and region a was cut off with its archive location from 273 to 343.
The nodes were profiled from second 241. Its first minute is the first trial at 50,000/s. Changes of leader are counted from each node's metrics, every 2 s.
