# Taking work off a hot leader

The delegation of gateway calls has since been [removed](removed-optimizations.md).

## Problem

On 300 machines the tail is that of one partition, whose leader sends 20,000 packets a second for 2,200 commands
([short-path.md](short-path.md)). No placement helps: that leader already has its machine to itself.

## What the leader sends

26 local nodes, 22 partitions, one provider, five generators at 460/s with 5% strong reads. The hot partition had five replicas, and each
other one a node. A temporary build lengthened each sync by 3 ms, which gave a p50 of 11 ms, and fixed the leader's busy share at 82%. It
switched between the variants every 2 s. Cells are TCP segments a second from `ss`, sent and received; medians of five to seven intervals.

| Peer | Neither | Pause | Delegation | Both |
|---|---|---|---|---|
| Gateway | 2,070; 1,920 | 2,280; 2,070 | 0 | 0 |
| Clients | 1,570; 1,950 | 1,230; 1,270 | 1,680; 2,030 | 1,270; 1,280 |
| Followers | 1,280; 1,360 | 1,270; 1,350 | 1,440; 1,530 | 1,450; 1,540 |
| Other nodes | 860; 900 | 840; 870 | 840; 880 | 880; 900 |
| **All** | **5,730; 6,080** | **5,400; 5,450** | **3,960; 4,450** | **3,590; 3,700** |

Messages to peers, a second: on the normal lane 480 of Raft and 170 of channels; on the urgent lane 160 of gossip, 50 of Raft and 10 of
the gateway budget. More than a third of the segments to followers are bare TCP acknowledgements, since each direction has its own connection.

## On separate machines

The same load and switching, every 4 s, on eight two-core virtual machines with TLS and real syncs. Their traffic passes through tunnels, whose packets
are counted too. Cells are the median and the range of five intervals. Every answer was checked.

| | Packets sent, 1,000/s | Machine busy, % | Process, % of a core | p50, ms | p99 single, ms |
|---|---|---|---|---|---|
| Neither | 19.4 (18.8–19.6) | 73 (70–73) | 77 (73–80) | 16.4 | 32 (26–41) |
| Pause | 17.5 (16.9–18.0) | 65 (59–70) | 74 (64–81) | 16.0 | 26 (25–51) |
| Delegation | 15.3 (14.4–15.8) | 65 (59–70) | 76 (64–81) | 15.4 | 27 (21–30) |
| Both | 13.3 (12.5–13.7) | 60 (55–61) | 71 (67–76) | 16.0 | 28 (25–55) |

The gains in packets exceed the spread, and so does that of both in the machine's load. **Those in the process's time and in p99 do not.** The delegate's
machine went from 27% to about 40%. With its own measurement instead of the fixed 82%, this leader would ask for a pause of 2 ms, not 4, and save less.

## Clients

The pause has since been replaced by [one batch for each tick](client-protocol.md#one-batch-for-each-tick).

A generator sends 440 requests a second to this leader, and has five unanswered. The old pacer began at eight, so 1,850 segments carried
2,200 requests. Fewer segments need a wait, which only a node without spare CPU repays. So the node names the pause, from its busy share.
Request segments fell to 1,070. Responses need no wait: they leave together with their entry, in 1,000 segments. HTTP/2's window updates and
pings do not occur, because the Go client speaks HTTP/1.1 to a node's own URL.

Session reads went to the leader, like everything else. At 2,000/s and no other load, in four alternating pairs of intervals, sending them to a follower took the leader
from 5,600–5,800 packets a second and 28–32% to its idle 1,600 and 6–8%. A follower that is behind the session asks the leader to update all followers, which takes
more messages than the read. So a session that has just written still reads from the leader, and a client keeps to one follower. The TypeScript client
does not route by partition, and is unchanged: a node with a replica answers its session read, and any other forwards it to the leader.

## Payouts

| Option | Verdict |
|---|---|
| The whole executor runs on a follower | Not built. Reservations, scope changes and results would become remote proposals, and a follower does not know what is released. |
| Bulk calls | They already remove these packets, but need the gateway's support. Such a gateway is not delegated. |
| **A follower makes the first sends that the leader has decided on** | To the executor it is a slower connection. |

The difficult answer is "not sent", because the leader may then send under a new credential. If the network duplicates a request, the delegate could make
the first copy and refuse the second. It therefore discards every ID that it has passed, and takes only requests that name its process.
Each of three mutations pays twice in `delegation_test.go`: no check of IDs, no check of a send's age, and a lost delegate taken as "not sent".

A delegated call holds its permit up to 20 ms longer. With 20 permits and a gateway that takes 40 ms, that lowered the simulated rate from over 450/s to 335/s.
So a node whose concurrency is scarce does not delegate.

On the eight machines, a delegate was killed at 2,000 payouts a second. The leader looked up 84 sends, found 32, and sent the other 52 again. The check of all 847,000 payouts passed.
In 1,000 simulator seeds, 9,728 sends were delegated, 186 lost and 15 refused, without a violation.

## Not changed

Channels are 170 messages a second out, and the hot partition's acknowledgements already ride on them. Those of its peers travel alone. On 300 machines
each such channel has three messages a second, so an acknowledgement would have to wait far beyond the resend timeout to find one.

## Wrong guesses

- Gateway calls would be a large part of the process's time, since they are a third of its packets. Most of the saving is outside it, in the kernel and the tunnel.
  In a local profile, applying entries was 14% of the leader, and Go's scheduler and monitor thread were 25%.
- Counts would not depend on the machine's load. On a saturated machine the same build sent a third as many packets, because everything forms batches there.
  Two further local runs, at load averages of 120 to 285, stalled and were discarded.
