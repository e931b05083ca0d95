# The short path for an entry, and where the milliseconds remain

## Problem

At `10794c2` a claim passed about 23 goroutine hand-offs, and on 300 nodes most entries hold one or two claims. Execution on append
([execute-on-append.md](execute-on-append.md)) removed a round, but the tail fell by less than a fifth.

## Method

A temporary build timed each stage, and switched between variants every 5 s of one run. The machines are virtual, and their traffic passes
through tunnels that use their own cores: about 0.9 of a core on each of five nodes at 25,000/s. The hypervisor took up to 13% of their time.
One binary's p99 moved by a factor of two within a quarter of an hour, so only neighbouring intervals can be compared.

## Options

**Inline passes.** The thread that receives a frame, or finishes a sync, runs the Raft step itself if the pool is idle, and writes the
replies to the sockets without waking a sender. Execution stays on the apply loop: a handler may run for a second, and heartbeats cannot wait for that.

| Load | Effect of the inline passes by themselves |
|---|---|
| 300/s, one partition, one machine | 81 to 74 wake-ups a claim; 5.6% less CPU time |
| 400/s, five machines | 3% less CPU time on the leader, 7% on a follower |
| 25,000/s, five 8-core machines | No less CPU time; 8 to 15% more packets. p99 was worse in 3 of 3 pairs of one run, mixed in a second, and better in 5 of 5 of a third (51 against 56 ms). |
| 25,000/s, 300 two-core machines | p50 10.8 against 11.3 ms; single-partition p99 34 against 31 ms, worse in 4 of 4 pairs |

They are kept for the CPU time at low rates, which is most of a day. They do nothing for the tail.

**Two followers first, or all four.** On five machines, selection saves 6 to 7% of the CPU time and had the lower p99 in 4 of 4 pairs. On 300
it makes no difference to p99 (33.7 against 33.5 ms). There the hot leader used 73% of a core with it and 68% without, and sent 8% fewer packets. It stays.

**No gain beyond the spread,** so unchanged: windows of 1, 3 and 4 entries; slots of 0, 2 and 8 ms; trailing followers that get their entries
every 70 ms instead of 25; an unaligned timer for them; twice the margin before an entry counts as late.

## Counts

For each claim, over five nodes on one machine, at 300/s on one partition with payouts delivered. Two runs each; background work is included.

| | `10794c2` | `f564036` |
|---|---|---|
| Round trips between nodes, single and cross | 2 and 7 | 1 and 4 |
| Messages for an entry that only the two selected followers get at once | 8 | 4 |
| Wake-ups | 102, 106 | 74, 74 |
| `read` calls | 29, 29 | 19, 19 |
| `write` calls | 18, 18 | 13, 14 |
| CPU time | 5.0, 5.0 ms | 3.8, 3.8 ms |

The messages are counted from the protocol; the rest is from `/proc`. Half of the remaining wake-ups are the Go runtime's monitor thread
([background-pacing.md](background-pacing.md)).

## The floor

`bench/peers/floor` on five 8-core machines at 25,000/s, one run of 14 s each. Cells are p50 and p99 in ms. The best became its default.

| Pipeline | Single | Cross |
|---|---|---|
| Four entries in flight | 6.4, 13.1 | 14.0, 25.7 |
| Two | 8.7, 25.8 | 16.6, 34.1 |
| Two, in slots of 2 ms | 7.5, 19.1 | 16.8, 27.9 |
| One | 9.3, 17.3 | 22.5, 36.3 |
| Two, in slots of 4 ms | 9.0, 15.4 | 21.3, 31.6 |

## A single-partition claim by stage

At 25,000/s; ranges over 5 s intervals, in ms. Percentiles of stages do not add up exactly.

| Stage | Five machines, p50 | p99 | The hot leader of 300, p50 | p99 | Cause |
|---|---|---|---|---|---|
| Wait for the window and the slot | 0.8–2.6 | 8–17 | 1.5–1.7 | 9–17 | Both entries in flight are late |
| Proposal to release | 7–11 | 17–30 | 5–6 | 22–25 | See below |
| Of that, the leader's sync | 0.5–1 | 4–10 | | | Overlaps the round |
| Of that, execution | 0.1 | 1.5–3 | | | Overlaps the round |
| Of that, commit to release | 0.1 | | | | It was a whole round |
| Arrival to answer, on the leader | 8–13 | 20–32 | 9–11 | 31–54 | |
| The client's connection and batches, both ways | 5–7 | 7–25 more | | | One more round trip through the tunnels, and one generator for the whole load |
| Seen by the client | 13–19 | 27–60 | | | |

The idle round trip is 3 to 4.5 ms, and the floor's whole claim takes 6.4. So about 3 ms of the round's p50, and 10 ms or more of its p99, are
waits for a processor: a sleeping goroutine woke 3 to 8 ms late at p99, and a round needs several wake-ups in sequence, in the nodes and in their tunnels.
The five nodes are 65 to 70% busy. Of a node's 3.8 cores, applying commands is about 1.4, by `BenchmarkApply`; the rest is the cost of entries (64 groups, about
three items each), packets, storage and the collector, whose mark phase takes a quarter of the processors while it lasts.

A cross-partition claim is three such entries and two hops between leaders: 35 to 44 ms at p50 on the leader, and 57 to 110 at p99.

On 300 machines the tail is the hot partition's, which has a tenth of all commands. Its leader's process uses 73% of one core, and the machine
is 82% busy, 10% of that stolen: it sends 20,000 packets a second for 2,200 commands, the tunnel's own included.

## Wrong guesses

- Fewer hand-offs would shorten the tail. They save CPU time when a node is idle, but at the peak a sender that writes at once sends more
  and smaller packets, and packets are what these machines lack.
- A wider window would help as it helps the floor. It cuts the wait before the proposal (p99 10 to 5 ms) and adds as much to the round.

## Not built

One log and one loop for the partitions that share five nodes, which would remove most of the cost of entries there; and taking clients'
packets and payouts off a hot leader. The stages above say that these two hold most of the remaining distance to the floor.
