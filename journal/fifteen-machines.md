# Fifteen machines in three regions

## The question

Do 15 eight-core machines in three regions hold 50,000 commands a second, with TLS and payouts, through a region's loss and return, a rebuild, a rolling restart and a restore?
Their p99 should be within 1.3 times the floor's on the same machines, and the gap at a region's loss within 1 s.

One machine cannot answer it. There, nine nodes hold 10,000/s with a p99 of 40 and 76 ms and a gap of 580 ms, but 15 nodes saturate 24 cores below 50,000/s ([region-latency](region-latency.md#the-result)).
Its emulation also has no TLS, no object storage, and no TCP connection that loses its packets for a minute.

The smallest cluster that answers it has those 15 machines, an S3 server in each region, two generators and one stub. Nothing in the question needs 300 machines.

## The floor

The floor took three entries for a command across two groups, and spread its leaders over all nodes. Quorate now answers at the decision and gathers its leaders in one region, so that floor would have been
slower than the system it bounds. It now answers after two entries, and `--zones` gives it the same placement.

## The first run

Commit `96d24372`. It held 50,000 commands a second for 380 s without a failed command, and both generators' checks passed. The hosts were overcommitted: each machine lost 0.3 to 2.9 of its 8 cores to steal time, and one
generator 4.5. Most of that is the delay with which an idle core wakes, since the floor caused as much with a third of the work. Times are in ms.

| Period | Single p50, p99 | Cross p50, p99 | Longest gap |
|---|---|---|---|
| The floor with `--slot 1ms`, before and after; range over the generators | 33-39, 64-85 | 68-73, 112-135 | |
| Normal | 52, 197 | 101, 257 | 244 |
| Without a | 89, 263 | 172, 435 | 954 |
| a returns | 84, 591 | 165, 657 | 576 |
| Rebuild, in 22 s | 57, 168 | 126, 294 | 461 |
| Full backup of 6.2 GiB, in 31 s | 51, 145 | 116, 271 | 632, when one disk stalled |
| Rolling restart, in 96 s | 47, 118 | 106, 221 | 270 |

The floor without a slot had a p99 of 97 and 163 ms, and with 3 ms 91 and 151. The p99 followed the leader's machine: 72 ms on one with 4% steal time, and 130 on those with 13% to 22%.
At the loss, most partitions had gaps of 560 to 610 ms. Those above 800 needed a follower on a machine with 33% steal time.

### The return

The gap at a return was 130 ms after a loss of 15 s, and 480 to 730 ms after one of 60 s. I expected snapshots or the catch-up to be the cause. It was the 30 s after which a region counts as lost, in three ways.
The first two rows are simulated time; the test needs no load to show them.

| Cause | Change | Gap |
|---|---|---|
| The region regains a vote and the leaders in one round of the planner. Raft drops `MsgTimeoutNow` while a committed change of configuration is unapplied, and the leader then refuses commands for its lease. | The successor repeats the message for up to two ticks. | From 476-527 to 116 ms |
| The drain before that handover also waited for the change's two entries. | A planned handover begins after the change. | From 116 to 89 ms |
| A mass outage ends at the region's first report, but the region stays lost for 20 s more. The planner then replaced its preferred leaders by count, ignoring who led: 13 leaders moved within b, at four round trips of 65 ms. The snapshots' load moved nine more, eight of them to c. | Meanwhile the actual leader is the preferred one, and nothing moves by count or load. | Those moves had gaps of 200 to 500 ms. |

### Placement by load

Steal time counts as busy, so nodes that used 3.3 of 8 cores gave up leaders, and after five minutes only half were in a. I first took that for the cause of the tail, but the p99 fell as they left: a leader's p50 was
58 ms on a slow machine in a, and 46 in b. Only the moves to c gained nothing, with 63 ms. Several were made because the nodes of b had just received a leader, so that their load was unknown. A leader now waits for those measurements.

### The restore

All nodes were killed and wiped after the checks. The restore took 142 s: 41 s to load 31 GiB, and 97 s to roll 143 s of history forward. All 64 audit roots were those before the kill. The nodes were ready 22 s later, and again served 50,000 commands a second.
One generator passed its checks there; the other could not check its proofs, because I had given it a wrong path to the trust root.
Payments stayed held for 150 s, not the 19 s of a quiet cluster: the listing's minute of clock margin had 2.8 million payments, and each batch of 500,000 reads all pending intents again. That is left as it is.

## The second question

The p99 is twice the floor's. Two rules may amplify a machine's delays, and neither shows on one machine: the window takes jitter for a bottleneck, and a leader sends each entry to only two followers, where the floor takes the
fastest two of four. Does either matter, or the tick? One build switches between the variants every 6 s. A further run then checks the return.

Other machines, with less steal time; five rounds of each variant. Cells are single p50 and p99 in ms, at the generator with less steal time. The floor had 30 and 55 there just before.

| Variant | All rounds | p99 of each round |
|---|---|---|
| As it is | 38, 69 | 56, 51, 64, 52, 88 |
| The window allows 50 ms beyond the round trip, not 10 | 38, 56 | 51, 52, 52, 59, 65 |
| Every follower gets each entry at once | 38, 60 | 57, 53, 53, 58, 71 |
| Both | 38, 58 | 54, 53, 62, 58, 56, 67 |
| Both, and a tick of 2.5 ms instead of 5 | 36, 54 | 58, 50, 54, 52, 55 |
| Both, and a tick of 10 ms | 41, 62 | 68, 58, 55, 58, 59 |

**None was kept.** The gains in p99 are within the spread of the rounds. The wider window also had the higher p50 in three of four pairs of runs on four saturated cores: 584, 512, 215 and 586 ms against 210, 217, 409 and 123.
The shorter tick gains 2 ms for CPU time, which decides when leaders leave their region. So the tail is that of the machines: with little steal time, the p99 is near the floor's.

## The second run

Commit `b4ce5358` with the wider window, on those machines. Its checks passed. The p99 was 78 and 132 ms, against the floor's 42 to 61 and 77 to 94 before and after. No leader moved before the region took them back,
and the gap at the return was 318 ms. **The gap at the loss was 1,291 ms.** The worst partitions had their leader on the machine with the most steal time, and the next worst needed such a follower.

One heartbeat or timer that is 75 ms late disables the timeout of 250 ms for 5 s. That suits one busy leader, but a region's loss shows more: several leaders fall silent together.
I simulated nine nodes that stall at random, after one late heartbeat. Cells are the time until a successor leads, in ms, over 150 to 360 elections.

| Change | Stalls of 16 ms on average: p50, p97 | Of 28 ms |
|---|---|---|
| None | 690, 780 | |
| A follower also concludes from the silence of a second distant leader | 375, 575 | 415, 760 |
| A candidate that sees a rival in its term campaigns again after a round trip; not kept | 375, 575 | 415, 760 |
| The first candidate does not yield to an equal log for three round trips | 375, 455 | 405, 600 |
| That, and a voter waits two round trips for a candidate; not kept | 375, 455 | 405, 625 |

I guessed that the tail was split votes. The traces had none: two candidates had each yielded to the other, because a request took longer than the stagger of 25 ms.

## The third question

Do the loss and the return now meet their limits, in repeated runs of the finished code, and does its restore still keep every root?

Commit `e02ad74c`. **The run answers only the second half**, because its hosts were the busiest: nodes lost up to 4.4 of 8 cores to steal time, and the floor's own p99 was 127 to 152 and 205 to 240 ms.
All checks passed, no command failed, and the restore kept all 64 roots. It took 82 s, and the nodes were ready 25 s later. Without load, the payment hold lasted 86 s. The last three rows are of the restored cluster. Times are in ms.

| Period | Single p50, p99 | Cross p50, p99 | Longest gap |
|---|---|---|---|
| Normal | 65, 663 | 141, 762 | 315 |
| Without a | 168, 1,680 | 271, 1,608 | 922 |
| a returns | 92, 641 | 168, 716 | 265 |
| Rebuild, in 38 s | 83, 541 | 175, 688 | 745 |
| Rolling restart, in 112 s | 56, 185 | 122, 295 | 304 |
| Normal, 28 s | 61, 777 | 130, 967 | 1,618, when one leader's process stalled |
| Without a | 107, 6,205 | 228, 4,119 | 2,089 |
| a returns | 100, 812 | 206, 817 | 878 |

In the second loss, the partitions with four survivors had gaps of 700 to 1,100 ms. Those of 1.7 to 2.1 s had three, so each needed a follower in c, on machines with up to 50% steal time. I did not trace whether its election or its
backlog took the time. Afterwards the hottest partition stalled repeatedly; it also had only three replicas left.

## What remains open

- A p99 within 1.3 times the floor's was seen only in the rounds of the second question, at 1.2 to 1.3 times. The three full runs had 1.6 to 5 times. A machine that lacks processor time costs Quorate more than the floor, which does less work and has fewer threads.
- The changes to elections are measured only in the simulation. The machines differed too much between runs to show them.
- All leaders return at once, while snapshots still run. The gaps at the return were 265 to 878 ms, against a target of 150.
- Placement by load gives up the best region at 60%, stolen time included, whatever that adds to a client's round trip.
- `backup restore-node` reached 3.1 GiB in the first run. A serving node had at most 1.5 GiB.

One trial of the second question was void: its duration was no multiple of the interval, and my script waited five minutes for it.

Nine real processes on four shared, busy cores at 1,500 commands a second had a gap at the return of 541 ms before the changes, and 390 ms after them, in one run each. There the returning region's catch-up takes the others' processors.
