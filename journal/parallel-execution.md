# Parallel execution on a hot partition

## Problem

One apply loop executes a partition's commands, so a partition could use one core. About half of a command's time is
the handler with its host calls; the rest is dedup, hashing and writes, which must happen in log order.

## Options

| Option | Outcome |
|---|---|
| Schedule by declared entities, and trust the declarations | Wrong: declarations are hints, and a handler may reach any entity. |
| Lock entities as handlers reach them | The result would depend on timing, unless conflicts abort in log order, which is the next option with more machinery. |
| **Speculate by declared entities, validate in log order** | Chosen. Declarations only decide which commands share a worker. |

Validation compares values: each row that the handler read must be unchanged, and none of its entities locked. It needs no
versions in the store, and it covers every way in which an earlier item can interfere, such as a retry that does not run or a
transaction that takes a lock. A worker is a `Machine` over an overlay store, so the handler's rules exist once.

One format change was needed. Seeds were numbered through the entry, so a command's seed depended on whether earlier commands
were retries. Each item now has its own range of numbers.

A run that scans is always executed again, and commands that arrive on a channel and callbacks are serial: they mostly
concern the same hot provider.

## When to use it

Speculation adds CPU time, which a node with evenly loaded partitions does not have to spare. A replica therefore gets
its share of the node's items times the processors, at most 4 workers, and one for each 8 commands of an entry.
It uses them only [while they are faster](hot-partition.md#3-workers).

## Gain

`quorate bench --partitions 1 --cross-partition 0 --node-cpus 0-23 --payouts pause --members 30000 --providers 10000 --duration 2s
--warmup 500ms --start-rate 16000` on an idle 32-core AMD EPYC VM, alternately, three runs each:

| Commit | Claims/s with p99 at most 50 ms | Cores used by five nodes |
|---|---|---|
| Serial, `b5e3c35` | 9,402; 12,562; 8,283 | 5.0; 5.2; 4.7 |
| Parallel, `b71cf21` | 12,596; 11,150; 15,621 | 6.5; 8.1; 7.3 |

The median rose by 34% for 46% more cores. The ranges overlap, so three short runs do not establish the gain. Both commits precede the
[cheaper guest](guest-cost.md), which leaves less to run in parallel.

## Checks

`TestParallelExecutionEqualsSerialOrder` replays random logs with 2 to 4 goroutines and compares the root and every stored
byte; it fails unless speculations were both used and discarded. In the simulator only odd machines speculate, so a difference
would show as divergence.
