# Retries in the Go client

## Problem

On 300 machines a failover left a gap of about 1 s, and a p99 of 3 to 6 s. After a gap a partition is at capacity until its
backlog is gone. A refused request backed off for up to 1 s while new ones took its turn, so some were refused many times.

## Options

A fake partition serves 3,000 requests/s, admits 120, and stalls for 1 s. Three clients offer 400, 700 and 1,400/s for 8 s. Three runs each.

| Option | p99 of the worst client | Refusals |
|---|---|---|
| Backoff and a retry budget | 3.1, 3.1, 3.2 s | 26,000 |
| A queue for each partition; an answer releases 1.5 calls | 1.8, 2.2, 2.4 s | 6,800 |
| **The same, with 1.25 to 2.25 calls by the age of the first** | 1.1, 1.2, 1.6 s | 8,000 |

I expected a constant factor to be enough. It keeps each client's share where chance has put it: on real machines, one
generator had a p99 of 1.6 s and the other 6.9 s. In three overloaded runs with the last option, two generators had
0.4 and 1.8 s, 2.1 and 2.2 s, and 2.0 and 2.2 s.

Only a refusal with `at_capacity` starts the queue. Requests for a locked entity or a stalled route would block unrelated ones.

## Routing without a leader

Retries rotated over all nodes. On 300, one failover could open a stream from each client to each node, and a connection from
each node to the new leader. They now go to the partition's replicas first. The gain was not measured by itself.

## TypeScript

That client has no queue for each partition. It uses HTTP, where the node holds a request during an election, and a refusal has a
`Retry-After` of at least 1 s. It does not know the partitions, so its retries share one budget.

## Calls that waited on an idle cluster

In newest-first order, `takeCall` took the last call of the queue even if that had timed out or been cancelled. Such a call is not sent,
so no answer released the next, and the queue moved by one probe in 160 ms. It then dropped finished calls at both ends. That order has since been [removed](overload-fairness.md).

## A budget for outages

Only `overloaded` had a budget. A node in a minority refuses at once, so 16,384 calls with a backoff of 80 to 160 ms made 211,000
attempts a second. A longer backoff would add to every failover. One budget for all codes would let a locked entity spend the retries that
a failover needs, so there are two. With 2 retries for each success, 16,384 calls need 14 round trips after an outage; with 16 they need 4.

## The partition's retry delay

It sets the time of the probe. Pausing the whole queue for it was rejected without a measurement: an answer is newer evidence than the
estimate, and after a stall the estimate is long just when the partition has recovered.

## A test that counted the runtime's references

`TestBacklogFreesCancelledCallsWhileThePartitionRefusesAll` first counted the cancelled calls that survived a garbage collection. It
failed once on a saturated machine, with 236 against a limit of 150. The backlog cannot hold that many; stopped timers, which Go removes
lazily, presumably held the rest. The test now applies the same limit to the backlog itself, after every call, and fails without the fix.
