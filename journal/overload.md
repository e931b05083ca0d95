# Overload and failover

The later figures are in [Earlier measurements](earlier-measurements.md#overload). A figure here is one run unless more are listed.

## Refusals were as slow as receipts

At three times the capacity, refusals had a p99 of 757 ms. Shedding ran on the apply loop, so a refusal waited in the same
saturated queues as the work. Requests that waited for a lock were refused only at the 1.4 s timeout.

| Option; 18,000/s on 8 shared cores | Goodput | Admitted p50 | Refused p50 / p99 |
|---|---|---|---|
| Shedding by queue delay alone | 14,578/s | 126 ms | 134 / 348 ms |
| A concurrency limit in `Handle`, target 30 ms, and a bound on a lock queue's age | 9,144/s | 32 ms | 3 / 38 ms |

The limit costs throughput, because shorter queues form smaller entries. It was kept, because the extra throughput exists
only at latencies that the service does not accept. Counting the wait for the apply loop in the queue delay was rejected
without a measurement: it refuses more requests, but no sooner.

What went wrong:

- The first limit assumed that latency follows concurrency. When every disk became slow, it fell to its minimum and goodput
  to 7%. It now shrinks below three entries only if requests wait for the apply loop.
- Fast refusals made retries the load: 5.8 million refused attempts in 14 s at 34,000/s on 12 cores. The client's retry
  budget bounds them; its gain on a real cluster was not measured separately.
- Beside a batch flood, 5,099 real-time attempts were refused, because both limits began together. With the batch limit first
  and a target of 45 ms there were none.
- A target of 45 ms (`ca7a6df`) was meant to refuse less near the capacity, but it delayed the refusals. In three alternating
  runs each at 30,000/s, on 12 cores of a heavily loaded machine, their p99 was 75, 80 and 138 ms with 30 ms, and 113, 123 and
  155 ms with 45 ms. Goodput was 105% to 128%, against 77% to 141%. The target is 30 ms again.
- 999-line claims were expected to need a queue of their own. At 100 a second they raised the others' p99 by 2% and 31% in two runs.

## A cut-off leader left a gap of 1.5 s

The router's `holdTimeout` was only the visible part. A client learned of a new leader from the old one, which knows of it
last. Every node now announces elections on its streams, and a node in a minority holds no request.

The election timeout of 600 ms was then the whole gap. A fixed 250 ms would turn the stalls of a busy machine into elections,
so a follower uses it only after 5 s without a late heartbeat or tick. Together the changes took `cut` from 1.5 s to
about 0.3 s. In the simulator, the timeout alone takes a pause from 0.60 s to 0.30 s. On a saturated machine, where it is
off, the notices leave 0.75 s. Elections without a fault were not counted on real processes.

## The drain after an outage

With 10% of replies dropped, 90% of the gateway's limit is the ceiling for payouts, since each dropped reply costs a call.
The first long run reached 38%, for a reason outside the executor. A start took longer than the 5 s between kills, so three
nodes were down at once, the groups cold-started, and reconciliation then doubled the calls. The scenario now keeps a
majority, which makes 41 kills in 254 s instead of 50.

The executor is unchanged. Of the remaining loss, about 2.5% is the steady rate while nodes are down, about 4% the dips
at changes of leader, and 2% the look-ups of intents that a former leader had in flight. Finishing those calls before a
planned handover is the next thing to try.
