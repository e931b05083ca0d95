# What limited the rate of one partition's results

## Problem

When one provider's partition was saturated, its payouts fell behind first, and without bound.

## Two limits

- **An entry took 128 results,** beside up to 128 channel batches with any number of messages. A saturated decider's entries have hundreds of claims each, so they emitted more intents than they finished.
  Each request and message of an entry now adds room for one result. Taking every queued result was not built: after a burst of answers, one entry would read thousands of cold rows before its commands.
- **More than 384 uncommitted results stopped all reservations.** A busy partition has several times as many in each commit time, so its sends came in bursts with pauses between them.
  That state now counts as congestion, in which sends follow 1.25 times the rate of new intents. Without new intents, a backlog waits for its commits as before.

## Measurements

One node on five cores of an otherwise idle 32-core EPYC virtual machine, with `--nodes 1 --providers 1 --hot-provider 1 --members 30000 --payouts bulk --rate 31000 --duration 14s`.
The four builds ran at the same time, and took their cores in turn. Every run passed its checks.

| | Receipts a second | Payouts without a result at the end, thousands | p99 from receipt to gateway call, s |
|---|---|---|---|
| Neither change | 17,155; 19,819; 17,931 | 157; 175; 154 | 10.3; 10.4; 10.4 |
| The entry's room alone | 17,331; 17,662; 17,685 | 84; 75; 103 | 5.8; 5.5; 6.8 |
| The reservations alone | 17,886; 18,635; 17,952 | 104; 109; 102 | 6.3; 6.7; 6.4 |
| **Both** | 18,139; 20,082; 18,501 | **13; 14; 14** | **1.6; 1.3; 1.5** |

The remaining backlog is the wait for the archive. With three nodes 45 ms apart, all four builds took 12,500 to 13,600 of 20,000 claims a second, and their payouts kept pace.
That limit is probably the 256 undecided attempts of each of seven routes, which was not tested.

In those overloaded runs a claim cost 170 to 208 µs, against 112 in another run at 22,000/s. Refusals and retries thus take capacity from the admitted claims.

## The leader's own work

One profile of a node that led one partition at 15,000 local claims a second, on three busy cores:

| On the apply loop | µs a claim |
|---|---|
| Applying entries, with the guest | 32 |
| Loading an intent, of which its JSON is 0.8 | 1.5 |
| Deciding on its send, and writing its line of a bulk call | 1.2 |
| Its answer from the gateway | 0.4 |
| Answering the client | 1.8 |
| Admitting and proposing the command | 1.1 |

The leader's duties are a sixth of the loop, and **they were not shortened**. No part that could leave the loop by itself exceeds 1 µs, which is below the spread of the runs.
Moving the whole executor to a loop of its own would save up to 3 µs, but it reads the partition's state synchronously for each intent.

## Wrong guess

That the 384 results were a hard limit on the rate. In a simulation with 70 ms commits, 30,000 intents a second passed in bursts. Only together with the entry's limit did the pauses lose that much.
