# Comparing with other systems

## Problem

The targets are ratios to the best peer, and the first figures for the peers came from closed-loop prototypes with a simpler claim.
A ratio needs the same generator, search, rules and checks on both sides. [Earlier measurements](earlier-measurements.md#peers) has the results.

## Decisions

- A peer is a `workload.Backend`. It numbers each member's commands, and that number stands in for the leaf index, so the same model
  replays every answer. Proofs, roots and the exact netting of overpayments are not checked for a peer.
- PostgreSQL's write-ahead log is allocated before the run and no checkpoint falls inside it. Both favor PostgreSQL. [Later runs](steady-state-benchmark.md) have checkpoints.
- Quorate's client batches, so a PostgreSQL client that batches was added. Members are locked in order, which prevents deadlocks.
  With the provider's row it would hold the hottest lock for a whole batch, so only the append-only ledger has this form.

## Tuning

Claims/s under overload on 12 cores, one run each:

| Peer | Connections | Claims/s | CPU µs a claim |
|---|---|---|---|
| `postgres` | 32, **64**, 128 | 9,762; 11,690; 11,136 | 836; 776; 819 |
| `postgres-batched` | 6, **12**, 24 | 20,265; 27,039; 24,600 | 263; 251; 290 |

The batch size, etcd's and Restate's concurrency, and Restate's partition count were not varied.

## Wrong guesses

- That one call for each claim was PostgreSQL's best form. Batching gives it 2.7 times the rate, and reverses the comparison.
- That the prototypes' figures would repeat. PostgreSQL reached 11,521/s instead of 17,580, now with the full rules and an open loop.
  etcd reached 1,721/s instead of 6,870, but the package is 3.4 rather than 3.7, and it shared the disk with Restate. Its p99 was erratic at every rate.
- That CPU limits Quorate. Single trials with a long tail end its search at less than half of a rate that it sustains. In most runs they were
  the first and fifth or sixth trial, which suggests periodic work such as a flush on all replicas at once. The cause was not isolated.
- 64 partitions gave 5,525 claims/s, against 10,225 once measured at tag `baseline` with 5 s trials and the machine to itself.
  The two were not run alternately, so a regression is possible but not established.

## The second comparison

At `832aaa0` the trials last 5 s instead of 3 s, with the standard 200,000 members and memory that had been written once. The unchanged
`postgres-batched` rose from 31,162 to 37,781 claims/s; its first rate also differed, and the causes were not separated. Quorate rose from 15,810 to 38,860.
Against the peer's earlier figure that would have looked like 1.25 times; run alternately, it is 1.03.

The search's second trial offers twice the first rate, which overloads every system. With payouts delivered, PostgreSQL's p99 stayed
above 60 ms afterwards in two of three searches, although it had been 22 and 28 ms at nearly the same rate before. A search that rises in small steps
would avoid that; it was not built.
