# Intents that fail by themselves

## Problem

In an independent check of `10794c2`, 100 payouts that always got status 400 delayed all others by 165 s. Any 16 failures in a row
opened the node's breaker, and each failing payout then used up one trial call of 2 s. Retries counted too, so a single
payout that always got 500 could open it on a quiet node.

## Options

A run of failures with no success cannot be told from an outage, so any rule is a bound.

| Option | Verdict |
|---|---|
| Exempt only status 400 | Leaves 403, 404, 500 and dropped connections |
| Probe with a look-up, or by repeating a settled payout | Both can succeed while new payouts fail |
| Probe with the newest intent | Needs the whole backlog reserved, which costs the next leader a look-up for each intent |
| Count only first calls | With few intents no breaker opens, backoffs grow to 30 s, and recovery takes as long |
| **A breaker for retries in each partition, and a node's breaker that counts first calls by entity** | Chosen |

The threshold of 128 entities keeps a five-minute outage under the 400 calls that `TestOutageOrMisconfigurationKeepsTheBacklogPending` allows.
The cost: a gateway that answers 400 to every body now moves the backlog to review at the full rate. `resend` recovers each intent.

Dropped replies need 40 failures instead of 12 for review. With half of all replies dropped, 12 in a row would hit one intent in 4,096.

`BenchmarkSimulatedDrain`, which has no failing intents, is unchanged: payouts reach 93.9%, 95.0% and 94.3% of the gateway's limit, and
84.1%, 83.3% and 84.6% with 10% of replies dropped.

## What failed

All figures are in simulated time.

- Ignoring the 429 of every retry broke `TestRateFollowsALowerLimitAtTheGateway`: 12,713 calls where it allows 6,000. An intent's first two
  429s now lower the rate, so 100 payouts that always get 429 still delay others, by less than 2 s.
- After one success, 100 retries became due at once, and another partition's payout waited over 250 ms for its turn. Asking for at most 16
  retries at a time did not fix it, because the request was renewed before the turn ended. A turn's length now leaves retries out.
