# One provider that receives only cross-partition claims

> This entry describes commit 9f5161b, which was reverted. Its queue is in the product again; [apply-path](apply-path.md) has the new measurements.

## Problem

On 12 cores, `--providers 1 --cross-partition 1` held 15,000/s at a p99 of 50 ms, and at 17,500/s its p99 was 21 s. **The target of 25,000/s is still missed.**

## Causes

**The decider's apply loop.** Every claim and every payout's callback changes the one ledger, so they cannot run in parallel. These are profiles of 4 s
at 18,000/s, on 16 cores of a machine that did other work. They precede the cheaper handler calls of `4d4c49b`.

| Part | µs a claim |
|---|---|
| The claim's handler and host calls | 10 |
| Its leaf and rows | 4 |
| Decoding and validating the attempt, the channel's hashes, and the outcome | 7 |
| The payout's result and callback | 8 |
| The overlay's merge, the scrub, archive marks and the rest | 7 |
| Only on the leader: the executor, proposals and channel batches | 8 |
| **Leader** | **44** |

So the loop is full at 23,000/s, and queues from about two thirds of that. No part has more than a quarter. The five nodes together took 640 µs
a claim, which would be 16 cores at 25,000/s: on 12, a shorter serial path alone would not meet the target.

**Refusals for a full route.** A route admits 256 undecided attempts, which last 72 ms at 25,000/s over seven homes. Further commands were refused through the log, and
returned in bursts after the client's backoff. Under overload, three nodes then settled 12,000/s with the leader's loop 47% busy, a minute after they had settled 20,000/s.

## Change

Up to 256 further requests wait on the home's leader, without a lock, and each outcome admits the next. Three nodes on six cores, bulk payouts, alternating runs:

| | Before | With the queue |
|---|---|---|
| Receipts a second at 24,000/s offered, 10 s; this change alone | 13,461; 14,888; 15,283 | 16,058; 16,382; 16,138 |
| p99 in ms at 14,000/s, 20 s; `fc25118` against `51ab41c` | 63; 69; 64 | 82; 53; 57 |

It raises goodput under overload, and not the rate that meets 50 ms. A burst that arrives before the route is full is still proposed whole.

## Options that were rejected

| Option | Result |
|---|---|
| A limit of 1,024 attempts | Not built. Each attempt holds a lock while it queues at the decider, and a dead decider would strand four times as many. |
| Mark the refusal as one for capacity, so that the client orders its retries | Not built. That order is by partition, so one dead route would hold back the home's other commands. |
| Entries of up to 1,024 internal items instead of 128 | p99 +13 ± 10%, by [the paired method](claim-tail.md#method) |
| Channel batches precede payout results in an entry | p99 +14 ± 10%. Two unpaired runs had suggested a gain. |
| Decode, validate and hash the attempts on other cores | Not built. They are 11% of the loop, and it would add CPU time. |
| Keep a written buffer readable, so that late callbacks do not read from the engine | No gain seen. It covers results that are up to a second late, and those that missed were several seconds late. |

**Wrong guess:** that a window or the size of an entry was the serial bottleneck.
