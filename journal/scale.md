# Runs on separate machines

The figures and the machines are in [Earlier runs](earlier-cluster-runs.md).

## A divergence that the history check did not see

The first power-loss run on five machines returned right receipts, but its logs had seven rebuilt replicas, two of
them at once in one partition. They diverged seconds after a restart, and again when old commands were resent.

The cause was the background loading of key filters (`286fd8c`). A loading filter admits every key, so a read of an absent key
cached its absence. Once loaded, the filter excluded that key, its first write counted as new and skipped the cache, and
after the next flush the row was invisible. All replicas load at once after a power loss, so a majority could have agreed on a
wrong answer. `83b43ac` caches no absent key during the load.

Confirmation had hidden the bug from clients, and so from `quorate check`. It now reads the nodes' divergence counts.

## Packets cost more than commands

80 two-core nodes saturated at 12,500 commands/s. Applying entries was 24% of Quorate's CPU time, and the tunnels and
the kernel used about as much as Quorate. Nearly every message was a write of its own: 282,000 for 323,000 messages on the hot leader.
An entry costs 16 messages (append, acknowledgement, commit notice and digest, for four followers), and most entries had one or two items.

Three changes were tried on 20 two-core nodes with 4 partitions. One binary switched between them every 5 s, three rounds each.
Cells are medians; packets are the TCP segments of all nodes at 1,600/s, the tunnels' own included.

| Change | Packets/s | p50, p99 single at 1,600/s | p99 single at 8,000/s, three rounds |
|---|---|---|---|
| None | 148,000 | 11.1, 30.3 ms | 81, 96, 96 ms |
| Effect results wait for the next entry with a request | 142,000 | 10.6, 29.4 ms | 68, 103, 98 ms |
| Clear `TCP_QUICKACK` before each read of a peer connection | 143,000 | 11.7, 29.2 ms | 106, 55, 214 ms |
| One entry in flight, unless 64 items wait | 120,000 | 12.2, 30.0 ms | 94, 140, 160 ms |
| The first two, with two entries in flight | 132,000 | 11.3, 28.7 ms | 89, 93, 76 ms |
| All three | 116,000 | 11.8, 26.2 ms | 53, 52, 59 ms |

No change lowers p99 alone, and the combination does. `75e7fb5` keeps the first and the third, the third only while a partition is busy,
so that a light load does not pay its 1 ms. I expected `TCP_QUICKACK` to save a quarter of the packets. It saved 3%, and was not committed.
The committed pair was not measured apart from it, nor on one machine.

## The concurrency limit on a hot leader

On 300 nodes at 25,000/s, p99 moved between 70 ms and 1.5 s without any fault. The hot partition's mean latency was near the
limit's target, but it came from packets and not from a queue. A lower limit made entries smaller, not fewer, so the latency
stayed and the limit kept shrinking, and the refused requests backed off for up to a second.

`45ab807` keeps the limit above the partition's share of 384 requests for its node. The two runs had different machines, and the
target latency had been lowered from 45 to 30 ms between them.

| | Before | After |
|---|---|---|
| p99 single in six normal intervals, worst generator | 581, 108, 1,307, 773, 78, 1,508 ms | 199, 102, 118, 89, 101, 141 ms |
| p99 at 150,000/s without a hot provider | 3.3 to 4.8 s | 1.0 to 1.5 s |
| Worst p99 single during a deployment | 14.6 s | 18.2 s |
| Payouts waiting at the end of the fault run | Under 500 | 197,000 |

Faults still cost seconds, because that leader has no spare CPU. The backlog may be the price of admitting more commands, or of the
second run's shorter pauses between faults; that was not separated.

## Rolling restarts and returning nodes

Nodes that share no group now restart together. One pair of runs on 20 two-core nodes at 10,000/s, with two nodes at once:

| | Before | After |
|---|---|---|
| Restart of all nodes | 40 s | 18 s |
| Gap when leadership returns to a restarted node | 302 ms | 60 ms |
| Gap when a zone returns after 10 s | 138 ms | 73 ms |

The second run also had the changes of [client-retries.md](client-retries.md) and these two, which were not measured apart.
Followers had no connection between them on the lane of appends, so a new leader's first entry waited for two TLS handshakes. And a
follower that caught up had 8 MiB in flight on its leader's link; it now has 1 MiB.

A handover takes 10 to 40 ms, and most leave no visible gap. The worst gap of a whole restart was still 147 to 212 ms in four runs.
In the one that was traced, it followed the election of a node that held two replicas and had just restarted.

## A check that failed on 300 nodes

At `c48e4b4`, `quorate check` failed `single-run` and `model` for 3 of 43,684 commands: their first result was empty, and a retry's was not.
No node had answered wrongly. The checker has a client for each node, without retries. With 300 of them, some saw their first result of the new
module only during the rolling restart. Decoding it needs that version's manifest, the node had stopped just after its answer, and
`DisableRetries` also forbade a second fetch. `66560d1` retries that fetch regardless. The checker is unchanged.

## What else the same runs showed

| Symptom | Presumed cause | Change | Gain by itself |
|---|---|---|---|
| `quorate status` gave no answer while a zone was cut off for 15 s | Attempts went to consecutive nodes, and the list was sorted by zone. Found by reading the code. | `a0bd07a`: a stride of 0.38 of the list | Every poll of the second run was answered during the cut. |
| About 34,000 `peer is reachable` lines in the 30 s around a rolling restart | It read the status after each node, each time through another one. That node dials 64 leaders, and each dials back. | `e2965ae`: one node serves all these reads | Almost none: 32,000. I had taken this for the main source; the others were not identified. |
| A gap of 1.9 s when a zone of 20 nodes was cut off | A node that had just restarted declined leadership. By the timing, it had the longest log of the three that remained, so nobody else could win. Selection of followers makes unequal logs normal. | `775196d`: it campaigns 300 ms after refusing a shorter log | The test's failover took 1.62 s, and is now below its limit of 1.5 s. Not repeated on machines. |
| On five 8-core nodes at 25,000/s, a node's return after 85 s raised p99 to 10.6 s | 64 snapshots at once, 16 from each of four nodes that were 80% busy | `95ed96b`: one at a time from each node | Worst p99 1.8 s, and normal after 13 s. All were installed in 11 s, against 14 of 64 in 12 s. One run each, on different machines. Other limits were not tried. |

The three runs on 300 nodes had different machines, so their differences are not all the code's. Cells are the worst p99 single and the longest gap, in ms.

| Period | `45ab807` | `c48e4b4` | `95ed96b` |
|---|---|---|---|
| Normal | 199; 262 | 82; 221 | 76; 214 |
| Seven leaders are killed | 4,997; 1,244 | 1,128; 427 | 226; 433 |
| They return | 3,375; 442 | 1,423; 246 | 148; 272 |
| A zone is cut off | 3,236; 928 | 720; 1,011 | 900; 1,223 |
| It returns | 5,689; 1,729 | 237; 282 | 446; 250 |
| Deployment | 18,153; 774, in 21 s | 171; 262, in 36 s | 331; 341, in 44 s |
| Rolling restart | 6,308; 707, 10 nodes in 29 s | 3,961; 900, all in 16 s | 1,464; 531, all in 12 s |
| Payouts waiting at the end | 197,000 | 810 | 724 |

At `c48e4b4`, each tail above a second coincided with a successor leading partition 0 at up to 91% CPU. The gap of a zone cut grew, and was not traced.

## Wrong guesses

- One generator is enough at 25,000/s. Its p50 was 32 ms, against 14 to 25 ms with five, although five cost the leaders more packets.
- Hot leaders share their nodes with other groups. On 300 nodes every preferred leader was already alone. Spreading the second
  replicas over more groups changed only followers, and was not kept.
- More nodes mean more throughput. Ten 8-core nodes sustained as much as 300 two-core ones, on 80 cores instead of 600.
- The normal gap of 150 to 250 ms is the time between one generator's requests. Counting only the time in which a command waited (`c48e4b4`) still
  gave 113 to 203 ms: on a quiet partition, one slow cross-partition claim is a whole gap. So five generators cannot resolve the target of 100 ms.
- Fewer partitions let five 4-core nodes serve the peak. With 8 they returned 21,000 to 25,000 receipts a second, and fell behind before any fault.

## Not tried

- A receipt takes three round trips, and a cross-partition one eight: confirmation adds one to each entry. At 2 ms that is 6 and 16 ms
  of the 10 and 25 ms targets. Digests in the append acknowledgements would need followers to execute before the commit.
- Connecting a successor to the other 63 leaders before the handover. TLS handshakes were 5% of a new hot leader's CPU time in the 5 s from one second after the failover.
- Placement by load, and gateway calls from followers, to relieve the hot leader. Delivery was 14% of its process's CPU time.
