# Linear commit against timestamp order

## Problem

[Linear commit](commit-protocol.md) was chosen by reasoning. Deterministic timestamp order (Skeen) queues conflicting transactions
instead of restarting them, and was expected to win with two hot entities.

Commit `fab271f` implements it in `internal/core/order.go`, for commands over two partitions. It takes five consensus rounds: propose a
timestamp, make it final, send the home's rows, run the handler, apply the outcome. Commit `f01c4be` differs only by returning to
linear commit, which takes three.

## Measurements

A 32-core AMD EPYC VM, five nodes on 12 cores, 8 partitions, payouts paused, 4 s trials, alternately, three runs each. The stranded
scenario ran at the same time on the other 16 cores. All checks passed. The first three loads have `--members 20000 --providers 4000`
unless stated. Each cell lists the three runs, in milliseconds.

| Load | Figure | Linear | Timestamp order |
|---|---|---|---|
| `--rate 10000` | Cross-partition p50 | 27, 21, 29 | 33, 35, 33 |
| | Cross-partition p99 | 71, 50, 60 | 75, 77, 61 |
| | Single-partition p99 | 33, 21, 29 | 23, 23, 19 |
| `--rate 10000 --cross-partition .25 --provider-skew 2` | Cross-partition p50 | 30, 23, 26 | 63, 58, 42 |
| | Cross-partition p99 | 174, 69, 74 | 162, 132, 104 |
| | Single-partition p99 | 141, 53, 47 | 69, 57, 41 |
| `--rate 400 --members 16 --providers 8 --cross-partition 1` | p50 | 6.8, 6.6, 6.7 | 11.3, 9.8, 10.6 |
| | p99 | 13, 15, 15 | 21, 18, 19 |
| Stranded home | p99 of unrelated commands | 27, 24, 25 | 2,816, 2,068, 2,048 |
| Stranded hot provider | p99 of unrelated commands | 23, 20, 24 | 2,306, 2,306, 2,542 |

The last two are `--scenario stranded --rate 4000 --cross-partition .25 --partitions 8 --members 50000 --providers 4000 --duration 3s
--fault-duration 3s`. Both builds had the one-line fix of `c61439c`, without which that scenario's proofs time out. The load with
two hot entities was below saturation, so it compares latency and not the highest rate.

## Choice

Linear commit stays. Its cross-partition p50 was lower in every run, and the tails overlap under the first two loads. The dead partition decides: under
timestamp order, a provider's later transactions queue behind one whose home cannot send its rows, so commands between healthy
partitions wait out the fault.

## Could a better timestamp protocol win?

- Sending the rows early when the entity is uncontended removes two rounds, but what remains is linear commit.
- A claim's two writes depend on each other's rows. A hot home entity therefore needs a round trip for each transaction under either
  protocol, and a queue cannot pipeline them. That is why the expected win with two hot entities did not appear.
- Not built: clients that send to both partitions, and execution on both sides. Each could save a round. Neither removes the wait behind
  an undecided transaction.
