# The first runs on separate machines

The current figures and the machines are in [docs/scale.md](../docs/scale.md).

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

## Wrong guesses

- One generator is enough at 25,000/s. Its p50 was 32 ms, against 14 to 25 ms with five, although five cost the leaders more packets.
- Hot leaders share their nodes with other groups. On 300 nodes every preferred leader was already alone. Spreading the second
  replicas over more groups changed only followers, and was not kept.
- More nodes mean more throughput. Ten 8-core nodes sustained as much as 300 two-core ones, on 80 cores instead of 600.

## Not tried

- A receipt takes three round trips, and a cross-partition one eight: confirmation adds one to each entry. At 2 ms that is 6 and 16 ms
  of the 10 and 25 ms targets. Digests in the append acknowledgements would need followers to execute before the commit.
- Peer connections that carry both directions, so that TCP acknowledgements travel with messages.
- Placement by load, and gateway calls from followers, to relieve the hot leader. Delivery was 14% of its process's CPU time.
