# Stranded transactions, and a slow leader

The later figures are in [Earlier measurements](earlier-measurements.md#stranded).

## Problem

With a partition leaderless for 5 s, the lock count took 0.5 to 2.3 s to return to normal, and the p99 of unrelated claims was 4 to
12 times normal when the hot provider's partition was down. Both runs had saturated their machine.

## The measurement mixed two things

The count includes the short locks of the refused transactions, which clients send again over the next second. It can also fall
below the normal maximum while stranded locks remain. The scenario now also asks each leader for its oldest lock, and reports the
claims of locked members apart.

| Suspect | Finding |
|---|---|
| Claims that wait for a locked member | Wrong. They are 0.06% to 0.2% of the unrelated claims, too few to move a p99. |
| The channels' resend timer and relays | Not the cause: the stranded locks were gone within 0.34 s in every run on an idle machine. |
| The retries after the leader returns | They keep the count above normal for up to 1.3 s, and raise the unrelated p99 of the next 2 s up to 3.2 times. |
| Refusals for a stalled route went through the log | Real: each cost an item on five replicas. A trial has about 9,000 `overloaded` answers of all causes. |
| Saturation | The likely cause of the old figures. They did not recur on an idle machine, even before the change below, but other work had by then lowered the cost of an entry. |

## Options

The home's leader now makes the route's check before it proposes. Alternating runs, `--rate 6250 --cross-partition 0.32
--duration 3s` on 28 cores, with the hot provider's partition down:

| | Unrelated p99, fault over normal | Stranded locks released, ms | Count normal, ms |
|---|---|---|---|
| Refusal in the log (`68fc108`) | 1.29, 1.18, 1.53 | 203, 62, 58 | 287, 413, 1,024 |
| Refusal before it (`847cae5`) | 1.23, 1.32, 1.38 | 93, 335, 210 | 617, 559, 1,307 |

The gain is within the noise while cores are free. It was kept because the log's work no longer grows with the clients' backlog.

Rejected without a measurement:

- Sharing a stalled route among a node's leaders. Each of 63 homes locks about 1.8 members before its own route stalls, and sharing
  would halve that on five nodes. But one leader that cannot reach the peer would block others that could, through a relay.
- Refusing while gossip knows no leader. A paused leader's claim lasts over a second, and by then nearly every route has stalled.
- A shorter client backoff. It would bring the count down sooner, with a higher burst for the unrelated claims.

## A slow leader

A node that runs for 20 ms of every 100 ms sends heartbeats often enough to remain leader. It now detects its own late timers, and
declines leadership while a majority reports none. Alternating runs at `3b10b32`, 64 partitions, 15,000/s:

| | Longest gap, ms | p99 of all commands in the trial, ms | `overloaded` answers |
|---|---|---|---|
| Without the handover | 290, 206, 203 | 852, 258, 300 | 1,919, 1,033, 1,336 |
| With it | 194, 110, 200 | 114, 93, 150 | 0, 5, 0 |

The earlier gaps of 1 to 1.9 s did not recur without it either. A replica's own tick could not be the detector: a stall with the
tick's period can fall between two ticks every time.

Its test found that one stall of 120 ms could depose an idle leader. A tick more than 200 ms after the last was skipped, with its
heartbeat, which made 300 ms of silence. A tick is now skipped only past the followers' timeout of 250 ms.
