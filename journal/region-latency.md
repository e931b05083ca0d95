# Latency across three regions

## The problem

With round trips of 25 ms (a-b), 45 ms (a-c) and 65 ms (b-c), distance allows 25 ms for a claim on one partition and 50 ms on two. On a busy 32-core machine, nine nodes
at 10,000/s had a p50 of 44-63 and 123-159 ms, and a gap of 0.81-0.86 s when region a went silent. Three causes were visible in the code:

- A third of the leaders were in c, whose quorum is 45 ms away, and most transactions also travelled between two regions' leaders.
- Two entries were in flight, so a command waited half a round trip for the window.
- A failover took six round trips: pre-vote, vote, a rejected probe, the first entry, the time floors, and the command.

## Emulating regions

Proxies in the process of `dev` or `bench` delay each connection between two regions. A location of the archive is a directory, so a proxy cannot
delay it. The options were an S3 server for each region (a dependency that a user of `dev` lacks), renaming the directory (an error at once, whereas a lost
region is silent), and a delay in the node's own calls. The last was chosen: `link_files` name two files with the condition of each direction.

A loss costs a whole retransmission timeout in the proxy, which is worse than TCP on a busy connection. Bandwidth is not limited.

## Each step

One run each on four shared cores: six nodes, 16 partitions, 1,500/s. The tails are noisy there. Times are p50 in ms, single and cross.

| Build | Normal | Without a | Gap |
|---|---|---|---|
| Before | 39, 116 | 106, 238 | 754 |
| Windows, tick, ranking and elections follow round trips | 32, 98 | 73, 203 | 582 |
| All leaders in the best zone | 33, 65 | 73, 143 | 563 |

## Measuring round trips

The reply to a gossip heartbeat already echoes its send time, so the estimate needs no message. Timing the transport's pings would leave out the loop's queue, but would not run in the simulator.

- **The least of 16 samples** ignores load, but also ignores loss. The mean replaces it once it is 20 ms higher.
- **Below 4 ms counts as 0.** Every rule is then "the old constant plus distance", and a cluster in one region runs as before.
- **Wrong guess: the least sample suffices to tell near from far.** Saturated nodes with hundreds of partitions answered every heartbeat late, and would have gathered their
  leaders in one zone at the worst moment. A near sample now counts for a minute, and a node whose own zone seems distant reports nothing new.

## The window

A fixed window of round trip over tick was rejected before it was built: under overload, 12 full entries for each of 64 partitions are seconds of work, beyond the request timeout.
Instead, an entry counts toward the old window by the share of its latency that the round trip does not explain. The window is wide while entries only travel, and closes to the old one when they queue.

**Wrong guess: the quorum's round trip follows from who is alive.** A returning region answers heartbeats seconds before it confirms entries. The window was then sized
for 25 ms while entries took 65, and latency in the simulator rose from under 77 to 115 ms. The leader now uses the majority that has really confirmed.

The tick is an eighth to a sixteenth of the round trip at least, which bounds the entries in flight. Under load it was 10 ms, and most of what a command took beyond its round trip. Leaders with a distant quorum now tick twice as often at the same load.

## Elections

- A vote carries the end of the voter's log, and the winner steps the rejection that its probe would get. A trailing follower always lacks entries, and without region a it is always needed.
- The time floors are requested at the election, not at the first commit.
- The 25 ms in which a stalled leader may return overlap the flight of the pre-vote, and silent voters get no turn.
- With all leaders in one region, a client had streams to that region only, and so heard of no successor. It now opens one in each other zone when its leader falls silent.

Four round trips remain after the 250 ms of silence. Proposing commands before the first commit would save one, and was not built.

A paused follower answers dozens of queued heartbeats at once, and Raft sent a probe of 256 KiB for each: 9,000 bytes a claim between regions during a return, against 3,400 once a probe leaves only once a tick.

## Where the leaders go

A transaction takes the home's round trip, the decider's, and the way between the two leaders and back. Answering at the decision had already removed the fourth.
Two designs remove the third:

1. **All leaders in one region.** The way between them is then local.
2. **Direct acknowledgements**, with leaders in a and b. A leader sends a channel message when it executes the entry, and each replica attests the entry to the destination's leader.
   `models/attestation.pml` shows that this is safe across changes of leader, and which four conditions it needs. Commit `b9f51a24` is the prototype. It omits the wait for the
   real sync and changes of membership, both of which could only slow it.

Quiet 32-core machine, nine nodes, 64 partitions, 10,000/s, one run each at `b9f51a24`, in ms:

| | One region | Two regions, direct |
|---|---|---|
| Single p50, p99 | 36, 46 | 37, 46 |
| Cross p50, p99 | 72, 86 | 51, 82 |
| p99 single, cross, for a client in a | 46, 86 | 70, 104 |
| The same in b | 73, 112 | 71, 105 |
| The same in c | 92, 132 | 110, 143 |
| Cores of a node in a, b, c | 1.40, 0.66, 0.48 | 1.07, 1.04, 0.42 |
| Without a: single p50, p99; cross p50, p99 | 76, 87; 150, 177 | 75, 84; 147, 156 |
| Gap when a goes silent; when it returns | 573; 282 | 603; 805 |

On four cores, leaders in a and b without direct acknowledgements had a cross p50 of 84 ms, against 50 with them and 65 in one region.

**One region was kept.** Direct acknowledgements win the median of 8% of the claims: between a and b the attestations travel with the entry, so both rounds take one round trip together.
They do not win the p99, since half of the pairs share a region and take two. With the client's round trip counted, one region is better for a and c, and level for b. It needs no
second path for commits, and the loss of b or c moves no leader. Its cost is that the leading region's nodes are about a third busier than with leaders in two, and that every partition has the gap when a is lost, not half of them.
Placement by load spills leaders to the next region from 60% on.

The zones are ranked by the quorum's round trip plus the mean round trip of a client. A silent zone keeps its rank, so its loss and its return need no decision of the control group.

**Wrong guess: a lossy region would be left like a slow one.** Its leaders never saw a peer ready for 2 s without a break, and one was still there after 13 s. A distant peer now stays ready
through a delay of under 500 ms, and a zone needs 10 s of good round trips to get the leaders back. Leaving takes about 4 s, in which commands are slow but succeed.

## The result

The 32-core machine, nine nodes, 64 partitions, 10,000/s, one run each, in ms:

| | `b9f51a24` | `0aa8e44a`, on a disturbed host | `63c02ca6`, each region on its own cores |
|---|---|---|---|
| p99 single, cross | 46, 86 | 41, 75 | 39, 74 |
| The same without a | 87, 177 | 85, 170 | 82, 158 |
| Gap when a goes silent | 573 | 613 | 585 |
| Gap when it returns | 282 | 903 | 130 |
| Cores of a node in a | 1.40 | 1.78 | |

The second column adds the shorter tick, which took 3 ms from the single p50 and 5 from its p99, for about a quarter more CPU time. The long gaps at the return came from the emulation:
region a caught up on all the cores that it shared with the others. `--node-cpus` is now divided between the regions. The last column's normal gap, between the arrivals of the
coldest partition, was 108 ms.

Fifteen nodes at 50,000/s saturated 24 cores, so their latency says nothing. A node in a used 1.97 cores, against 1.22 and 1.18 in b and c.

## Reads

A session read is served in the client's region, but the majority's check of its rows leaves it: 25 ms from b and 45 from c in the simulator. A strong read under load takes 47 ms, because the witnesses wait for the commit of the entry that it has read. Letting them check executed entries would halve that, and was not built.
