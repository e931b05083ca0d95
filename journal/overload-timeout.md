# The clients refuse excess load after a second

## Problem

At 100,000 commands a second, 93% of the slowest commands [waited in the Go client](where-the-time-goes.md#at-100000-a-second), mostly for partitions that refused nothing.
At 150,000 the p99 was 21 to 44 s. The client retried `overloaded` for 28 s, and [shared that wait](overload-fairness.md) with every partition that answered 30 ms late.

## Options

| Option | Verdict |
|---|---|
| Return every refusal for capacity at once | Not built. The burst after each failover, and each stall of 100 ms, would become errors. |
| A timeout on every `overloaded` | Not built. A route to a partition without a leader is `overloaded` too, so a failover would fail cross-partition commands. |
| **A timeout of 1 s on calls that have met only excess load** | Chosen. A gap of 1 s at any load below the capacity makes new calls wait for less than that. |
| Bound a backlog's share of the slots | Not built. It leaves the slots to a partition that is down, and a loop over `SubmitAsync` would get errors where it blocks now. |
| **A reserve of slots for each partition** | Chosen. |

The order across partitions existed to share a wait of many seconds, and is deleted. The timeout ends only a call that waits: in a lasting overload,
every call is released just before it, so ending those in a stream's queue would leave none to send.

`quorate bench` repeated each refused call without end, so the load that it offered grew with the excess. At a fixed rate it now counts the refusal, and repeats the operation after the trial.

A closed loop cannot build a queue, so the command line and the requests of `quorate bench` outside its workload wait for the whole request timeout.
With the default, the loop of `--scenario interfaces` over large pages failed on a busy machine.

## Results

In the model of `client/fairness_test.go`, at 120% and 300% of the capacity, every refusal comes within 1.002 s and the goodput is 99.5% or more.

| Real processes, on a busy machine | Before | After |
|---|---|---|
| Receipts of 400 from an idle partition, beside an overloaded one | 82 to 99 | 400 |
| Three nodes on one core, 18,000 a second for 10 s, one run: receipts a second | 5,651 | 6,260 |
| That run's p50 and p99, refusals included | 14; 30 s | 1.0; 3.1 s |
| Its refusals: p99 and maximum | None | 1.2; 2.5 s |

In the model, a partition that is 80 ms slower than at its best, beside an overloaded one, had a p99 of 3.1 s, and now has under 0.18 s.
The p99 of 3.1 s on real processes is presumably that of exempt calls: saturated nodes also answered `outcome_unknown`.

The timeout and the deletion of the order were measured only together.

## What remains

- An overloaded partition's receipts take about 1 s, since its calls leave oldest first.
- An attempt that a node admits at the end of the wait can take 1.4 s more, the node's own timeout.
- An overload that follows an outage [waits longer](bugs/outage_becomes_refusals.md), for up to ten times its duration.
- One goroutine that calls `SubmitAsync` for all partitions blocks once one partition holds all of its slots.
- The TypeScript client learns a request's partition [only from a failure](bugs/typescript_partition_takes_all_slots.md), so first attempts share its sockets.
