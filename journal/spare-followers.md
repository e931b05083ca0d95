# Waiting for no follower that the quorum does not need

## The problem

A leader sent each entry at once to two followers. In three emulated regions, a follower that was stopped a third of the time, for 15 ms on average, raised the single p99 from 34 to 64 ms.
A leader learns that an entry is late only after its round trip, and the replacement takes another.

## Options

| Name | The followers that get an entry at once |
|---|---|
| Two | The two best of the ranking, and all once an entry exceeds the mean latency by three deviations. This was the rule. |
| Resend | The same, but an entry is late 2 ms after the least latency |
| Tied | All that are as near as the quorum's farthest |
| Spare | The three best |
| All | All |

[`variants.patch`](spare-followers/variants.patch) has them all, and applies to `eea20bed`. [`compare.py`](spare-followers/compare.py) changes the variant every 4 s on one cluster.

**In simulated time,** with 250 requests a second on one partition, round trips of 25 (a to b) and 45 ms (a to c), and the leader in a. Cells are the commands' p99 in ms, which is 28 without a stall.

| Replicas in a, b and c; the stalling one | Two | Resend | Tied | Spare | All |
|---|---|---|---|---|---|
| 2, 2, 1; in a | 43 | 46 | 28 | 28 | 28 |
| 2, 2, 1; in b | 48 | 28 | 28 | 28 | 28 |
| 2, 1, 2; in b | 68 | 59 | 68 | 47 | 47 |
| 1, 2, 2; in b | 58 | 62 | 63 | 47 | 47 |
| One region, 4.1 without a stall | 4.5 | 5.0 | 4.1 | 4.2 | 4.1 |
| Messages a request with 2, 2, 1 | 7.9 | 7.9 | 9.9 | 9.9 | 11.9 |
| Bytes between regions a request, nearly all headers | 583 | 583 | 708 | 708 | 827 |

**On a busy machine:** nine nodes in three regions, 8 partitions, 1,000 claims a second, data in memory, three turns each. Groups did not yet have two replicas in both a and b. At that rate nearly every claim has its own entry, so the costs are upper bounds.

| | Two | Resend | Tied | Spare | All |
|---|---|---|---|---|---|
| Single p99, ms | 41, 35, 34 | 44, 36, 34 | 35, 36, 34 | 42, 35, 35 | 36, 37, 36 |
| With a stalling follower in b | 57, 52, 62 | 50, 60, 49 | 63, 63, 61 | 50, 49, 50 | 49, 50, 50 |
| CPU a claim in µs: without; with the stall | 2,025; 1,738 | 2,205; 1,850 | 2,088; 1,695 | 2,332; 1,885 | 2,385; 1,885 |
| Messages; bytes; syncs a claim | 9.1; 2,304; 2.8 | 10.2; 2,405; 3.2 | 10.1; 2,416; 3.2 | 11.2; 2,537; 3.6 | 13.1; 2,657; 4.2 |

The same comparison at 10,000 a second on a quiet machine, with shorter ticks too, failed six times before any load. Its error was not kept, but a repetition showed that [the generator's set-up](bugs/bench_leaves_payouts_paused.md) outlasted its start time. So the cost across regions is not known at a realistic rate.

**In one region, on a quiet machine:** five nodes on 10 cores, 8 partitions, 20,000 claims a second, payouts paused, three runs.

| | Two | Spare | All |
|---|---|---|---|
| CPU a claim, µs | 303, 295, 312 | 322, 327, 319 | 322, 318, 316 |
| Single p99, ms | 22, 24, 19 | 20, 21, 25 | 19, 19, 18 |
| With a stalling node, which also leads | 71, 65, 86 | 116, 84, 80 | 81, 88, 74 |
| Messages a claim | 0.51 | 0.59 | 0.71 |

## The choice

**A leader whose quorum is distant sends to all. In one region it selects two, as before.** There a late entry shows within a tick, and sending to all costs 5% of the CPU time for a gain within the spread.

Across regions, Spare hides one stall as well as All does, with fewer messages. All was kept because it needs no ranking, sample or timer, and hides two stalls. The third region's session reads also find their entry there.
The entries cross between regions once in every variant, so the added traffic is headers and acknowledgements.

Nine nodes, 8 partitions, 800 claims a second, on a busy machine, one run each. Cells are the single p99 in ms; the stalls are those above.

| Build | No stall | A follower in b stalls | A leader too |
|---|---|---|---|
| `eea20bed` | 37 | 68 | 111 |
| Sending to all, with the first changes to leadership | 36 | 49 | 70 |
| Also two replicas in both a and b, and later changes to leadership | 43 | 37 | 49 |

The last run's first period was disturbed. With 64 partitions, the four cores of these runs were saturated, and showed nothing.

## Everything else that waits for a peer

| What | Finding | Change |
|---|---|---|
| Digests | They travel with the acknowledgements, and late ones are polled from all. | None |
| A strong read's confirmation | It takes the next entry or a heartbeat round, which goes to all. | None |
| Read checks | They go to all, but a trailing follower cannot answer. With no entry in flight, a stall cost a heartbeat interval: 93 ms in the test. | After 10 ms beyond the round trip, the trailing followers are updated. |
| | A witness waited for the commit of the entry that was read, so a strong read under load took 48 ms. | It reads at the executed entry if that has the leader's term: one round trip. |
| Checkpoint signatures | They go to all, with the same wait for a trailing follower. | A round for which a proof has waited 20 ms updates them. |
| A session read that is forwarded to a near follower | It failed after 1.8 s if that one was paused. | The leader gets it too, after 100 to 200 ms. |
| Forwarded commands | They need the leader. | None |
| Relayed channel messages | A relay is used only while two leaders cannot reach each other, and is replaced after 1 s. | None |
| The archive's writer | [The schedule of segments](bugs/late_effects_under_load.md) was the delay. | See there. |
| Sockets and queues | Each peer and lane has its own, and a shared loop never blocks on one. `TestFullSocketBlocksNoInlineWriteAndLosesNoByte` covers that. | None |

## Ticks and batches

Six nodes in three regions on a busy machine, 8 partitions, 1,000 claims a second, seven turns each, sending to all. The tick was 2.5 ms by its own rule.

| Variant | p50, ms | Single p99, ms | CPU a claim, µs | Writes; syncs a claim |
|---|---|---|---|---|
| Unchanged | 30.4 | 34 to 41 | 2,228 | 7.2; 3.3 |
| A fixed tick of 2.5 ms, as a control | 30.1 | 34 to 39 | 2,212 | 7.3; 3.3 |
| A tick of 1.25 ms | 29.2 | 33 to 38 | 2,402 | 8.7; 4.2 |
| A sync waits for no other append | 30.2 | 35 to 41 | 2,282 | 7.3; 3.6 |
| No pause between a stream's batches | 29.5 | 33 to 38 | 2,190 | 7.1; 3.3 |

Each removes about 1 ms of 30 at most, and none changes the p99 beyond its spread. In an earlier, more disturbed run with a longer tick, the p50 was 33.0, 32.2, 30.0, 33.6 and 30.9. **All stay.**

On 15 machines at 50,000 commands a second, the leaders' tick was mostly 5 ms, and the followers' 5 or 10: their busy share was 0.5 to 0.65, and counts the time that the host takes.
Above 3 ms, a client also sends 1.5 ms ahead of the tick. A tick of 2.5 ms there could save up to 2.7 ms of a single command (computed), for up to twice the entries. It was not measured there, and is the next thing to try.

## Wrong guesses

- The followers that could be in the fastest quorum would suffice. With one replica in b, the next follower is 20 ms farther, and that is still 20 ms sooner than asking it late.
- A shorter delay before the second send would do. No delay can be below the round trip, and it fired on undisturbed entries too.
- The 4.8 ms of "channels between leaders" held a timer. A released entry's messages leave at once. The time is two hops of about the 1.6 ms that a client's hop takes, and the 28 ms of the slowest are leaders in another region.
