# Effect delivery

## Problem

A payout must be applied once although replies are lost, leaders change or pause, and the gateway forgets keys,
possibly sooner than configured. A backlog of 2 million must still drain at 90% of the gateway's limit, and that
limit is shared by all nodes.

Drain figures come from `BenchmarkSimulatedDrain` ([method](earlier-measurements.md#effect-delivery)), seeds 0, 1 and 2, as payouts per
second over the gateway's limit. They are in simulated time, with a modelled log that commits in 5 ms and elects in
0.5 s. A drain on real processes was not measured here. Each variant changes one thing.

## Which intents a new leader looks up

An inherited intent may have been paid, so it is looked up before it is sent. The question is how the new leader
knows which ones its predecessor could have sent.

| Option | Payouts, no replies dropped | Look-ups that found nothing |
|---|---|---|
| A fixed window of 4,096 per partition (`implicitReservation = 4096`) | 71.8%, 75.0%, 72.3% | 541,000 to 639,000 |
| **A replicated reservation, about 50 ms ahead of the sends** | 93.9%, 95.0%, 94.2% | 6,300 to 6,700 |

A fixed window must be large enough for the hottest partition, and then every cold partition pays for it at each
election. Light load proposes no reservation, because 16 intents past the resolved count are implicitly reserved.

Not built: looking up the whole backlog (two calls per payout, so at most 50%), and stopping after a run of
"not found" answers (unsound: after an outage, later intents are sent while earlier ones back off).

## The reservation capped the rate

On 300 machines, 197,000 payouts waited on the hot partition. A reservation covered the sends of the last 50 ms. Once a commit
took longer than that, each reservation was at most as large as the one before, so the rate could fall but not rise. The modelled
log, with its 5 ms, had hidden it. A reservation now covers three measured commit times.

| Commit time, at 2,500 intents/s for 10 s (`TestDeliveryKeepsUpWhateverTheCommitTime`) | Pending before | After |
|---|---|---|
| 60 ms | 8,916 | Under 1,000 |
| 120 ms | 20,351 | Under 1,000 |

The old cap had also kept results from filling the log, where they precede commands. A bound of 384 uncommitted results does that now.

The outage scenario without dropped replies, with everything on one 8-core machine. Cells are payouts over the gateway's limit.

| Variant | Limit 5,000/s, 304,000 payouts, three machines | Limit 10,000/s, 635,000 payouts, saturated machines |
|---|---|---|
| Before | Not run | 83.1% |
| **Three commit times** | 92.5%, 90.1%, 91.7% | 84.8% |
| Also a burst of 100 ms instead of 50 | 92.4%, 91.5%, 92.3% | |
| Also reservations of at least 100 ms | 92.3%, 91.5%, 89.1% | |

The longer burst gains under a point and asks more of a gateway, so it was not kept. Look-ups after leader changes cost 3%,
and noticing the gateway's return costs up to 2 s.

## A missed target

With 10% of replies dropped, the drain reaches 83.4%, 85.5% and 83.7% in payouts, and 93.9% to 95.8% in calls. Each
dropped reply costs one more call, whether a look-up or a repeat, so 90% is the ceiling while look-ups count toward
the limit. Exempting them in the stub would raise the figure without improving the executor, so they count.

## Dividing the limits

| Option | Payouts, no replies dropped |
|---|---|
| Equal weights among busy nodes and partitions | 91.0%, 93.9%, 93.3% |
| **Weights by backlog** | 93.9%, 95.0%, 94.2% |

With equal weights the largest partition finishes alone, and each of its elections then idles the gateway.

Not built: all-to-all gossip, whose message count is quadratic; and a fallback of 1/N of the limit per node, which
the coordinator would have to withhold for every dead node, 20% with five nodes. The fallback is 5%/N instead.

## A paused leader

Age alone protects a resumed former leader only if the configured retention is true. With a real retention of
100 ms, `TestPausedFormerLeaderPaysNothingAgain` pays a key twice when stall detection is disabled, and passes with
it: after a gap of 1 s on either clock, every send needs a new look-up for 3 s.

## HTTP client

`http.Transport` may repeat a request that has an `Idempotency-Key` when a reused connection fails, which would
bypass the look-up. Leaving `GetBody` nil avoids that for sends, so cost decided. CPU per call for client and stub
together, 300,000 calls, 256 at a time, `GOMAXPROCS=4`, alternating, on a shared and busy machine:

| Client | µs per call |
|---|---|
| `http.Transport` | 100, 107, 88 |
| **One goroutine per connection, `http.ReadResponse`** | 71, 79, 83 |

The stub restored 300,000 keys from its log in 1.6 s. It keeps only offsets into the log in memory, not bodies.

## Wrong guesses

- A look-up first authorized a send for three request timeouts. With a short timeout or retention, the
  authorization expired while the send waited for an open breaker or a low rate, and the intent was looked up
  forever. `TestLookupAuthorizationOutlastsTheWaitForAPermit` reproduced both cases. The authorization now has 20 s
  of slack, and an inconclusive trial call does not use up the breaker's interval.
- Two concurrent executors were expected to collide with 409s. With look-ups they did not in the first version of
  that test, which therefore runs without a look-up URL.
