# Who waits in an overload

The order across partitions that this page chose has been [replaced](overload-timeout.md).

## Problem

With 20% more load than the capacity and a retrying client, one run had a p50 of 1.3 s and a p99 of 48 s. In order of arrival, 60 s of that load give 6 s and 12 s.

A temporary build reported the latency by home partition. Five nodes on three cores of a shared machine, 8 partitions, 17,500/s for 25 s, about 14,800 receipts/s:

| | Partition 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Single | Cross |
|---|---|---|---|---|---|---|---|---|---|---|
| p50, s | 6.8 | 1.6 | 0.6 | 0.3 | 0.9 | 0.5 | 2.3 | 2.3 | 1.1 | 1.9 |
| p99, s | 15.7 | 11.9 | 2.4 | 1.8 | 3.1 | 2.6 | 10.4 | 5.5 | 14.3 | 14.8 |

Every partition has the same window, so saturated processors serve all at the same rate. The busiest has 19% of the demand and gets about 10.5%.
The excess waits in its backlog in the client. Once the first call there had used half of its timeout, the backlog turned newest-first, and the oldest calls timed out.

Refusals for locks and routes were a wrong guess. In one run they were 20,000 of 124,000 refusals. They make the p99.9 and the maximum of cross-partition claims, but not the p99.

## Options

| Option | Verdict |
|---|---|
| Nodes admit by the time in a command's ID | Not built. A client gains by backdating, a renewed ID loses its age, and one client's flood delays every other client. |
| A larger window for a partition with a queue | Not built. Once all have a queue, the shares are equal again, and larger windows bring admitted requests nearer to their timeout. |
| One queue for all partitions in the client | Not built. A partition that is limited by its own apply loop, or is down, would stop the others. |
| **A congested partition yields to the client's oldest call** | Chosen. |

A partition is congested after a whole round trip in which every receipt came more than 30 ms above its lowest latency. Its calls then wait until they have three quarters of the age of
the oldest call that waits for a partition that gives receipts. Yielding shortens the nodes' queues, and a fast receipt ends it, so the processors never idle. A partition that
shares no bottleneck is never congested. The two constants are the first values tried.

A backlog is now always oldest-first. A call that reaches its answer margin there ends as `overloaded`, since sending it would risk an unknown outcome.

## Results

`client/fairness_test.go` runs the real client against the real admission and a modelled processor of 5,000 commands a second, in virtual time.

| Model | Before: p50; p99 | After | Receipts/s, before and after |
|---|---|---|---|
| 120% for 40 s, 8 partitions | 1.8; 21.1 s | 4.0; 9.4 s | 4,996; 4,998 |
| 300% for 20 s, timeout 8 s, answered commands | 0.8; 7.9 s | 6.3; 6.8 s | 4,995; 4,998 |

On real processes, at 21,000/s for 15 s, alternately. Other work on the machine moved the capacity between the runs, so only the ratio compares.

| | p50, s | p99, s | p99 over p50 | Receipts/s |
|---|---|---|---|---|
| Before | 0.55; 4.3; 0.84 | 7.3; 10.4; 9.1 | 13.3; 2.4; 10.8 | 18,460; 13,781; 16,909 |
| After | 0.14; 2.1; 1.9 | 0.6; 6.5; 6.3 | 4.3; 3.2; 3.3 | 20,576; 16,322; 15,647 |

**The median rises**, because the total wait is fixed by the excess. In an overload that outlasts the timeout, every answered command has waited for most of it, where
newest-first answered most at once and starved the rest. `MaxInFlight` bounds that wait for a caller that can slow down.

## What remains

- A client that uses only one partition gains nothing, and the TypeScript client has no backlog.
- A partition whose commands are slow by themselves counts as congested, and yields without need while the same client overloads another.
- I took thousands of `outcome_unknown` attempts for bursts of unused credit, and made that credit shrink. They stayed. They come from handovers: five saturated
  processes on three cores each count as stalling in turn, 1 to 8 times in a run, with either client. The shrinking is kept as a bound; in the model it lowers the largest credit from 374 to 297.
