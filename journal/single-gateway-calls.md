# Single gateway calls

## Problem

A gateway without a bulk URL gets one HTTP call for each intent. In a profile of five nodes at 5,000 claims/s on three busy cores, the
client took 31 µs a claim, against 3 with bulk calls. The kernel had 15 of them: 10 for the write, which on loopback includes
the delivery, and the rest for three reads. The floor is that write and one read, about 13 µs.

The calls also came one or two at a time, after each released entry. Each then woke a thread in the node and one in the gateway.

## Changes

Cells are from profiles of five nodes with two partitions, in µs a claim, two alternating runs. Other builds ran on the machine.

| Variant | Reads a claim at 5,000/s, counted | Client at 5,000/s | Client and executor at 2,000/s |
|---|---|---|---|
| Before | 5.5; 5.3 | 31.6; 31.5 | Not run |
| The check for an idle connection is also the read before the wait | 4.3; 4.4 | 30.0; 28.7 | 53; 53 |
| That, and paced intents leave together every 10 ms | 4.4; 4.1 | 30.3; 32.3 | Not run |
| **That, every 20 ms** | 4.1; 4.7 | 29.3; 24.7 | 39; 32 |

The step gains where cores are idle, which is where a wake-up is expensive. It also lets a released entry skip the executor's run.
An intent already waits about a second for the archive, so the median from receipt to call went from 0.90 s to 0.94 s.
A step above 25 ms would exceed half of a reservation's lead, and so wait for the reservation's commit.

A worker also selected on its job, a timer and a context, and reset that timer after each call: 2.3 µs a claim in the same profile. It
now receives from one channel, and its idle timer fires once in 4 s. That change was not measured by itself.

All three together, on a quiet machine with 8 partitions at 20,000/s, side by side: 400, 363 and 340 µs a claim before, and 388, 355 and 333 after.
With bulk calls, a build of about the same time took 319, 325 and 312 in other runs.

## The drain

`quorate bench --scenario outage --drop-percent 0` on four cores of a loaded machine, in calls over the gateway's limit. The later builds also have a new store and node tick.

| Load | Before this work | After |
|---|---|---|
| 16 partitions, limit 5,000/s, about 400,000 payouts | 93.6%, 94.1% | 91.4%, 93.8%, 92.6% |
| 8 partitions, limit 10,000/s, about 510,000 payouts, alternating | 78.5%, 84.1% | 86.5%, 88.9% |
| 8 partitions, limit 10,000/s, 2.7 million payouts, 65 kills | Not run | 86.2% |

Neither build reached 95% there. A backlog older than 4 s is not paced, so the step does not apply to a drain.

## Not built

- **Pipelining** would share the write among calls. A POST behind a slow one would wait, and a lost connection would give them all unknown outcomes.
- **One goroutine that polls every connection, with its own HTTP parser.** `http.ReadResponse` takes 2.5 µs a claim and the hand-over 2, and TLS would need a second path.
- **No check for an idle connection.** It costs 2 µs, and a connection that the server has closed would give a payout an unknown outcome.
