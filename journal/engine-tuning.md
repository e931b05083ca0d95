# Tuning the rewritten engine

## Problem

The rewritten engine [missed its budget](engine-budget.md): 310 µs a claim against 228, and 32,000 to 35,000 claims a second against 38,000.

## Method

- **Side by side:** two clusters of five nodes ran at once on the same four cores of a busy machine, with one seed and a fixed tick of 10 ms. A figure is the median ratio of their CPU time in periods of 2 s.
- **Phases:** a temporary build changed its variant every second of one run.

Giving two nodes of one cluster the other build did not work: the selection of followers moves 5% of the CPU time between nodes.

## Huge pages beyond the heap

A pointer chase over 8,192 pages took 57 ns a step with small pages and 9 with huge ones, and a miss of all caches 230 ns. Only the heap had huge pages.
The node now also collapses the program's file, the compiled modules, the guests' memory and the runtime's tables. Side by side that took **0.94** of the CPU time, with periods from 0.92 to 0.99.
An [earlier trial](wake-ups.md#what-failed) of code on huge pages had been inconclusive.

## Saturated nodes that hand over in turn

A node counted as stalling when its timers were late, whatever the reason. On saturated cores the busiest node then gave its leaders to peers that had had no late timer for half a second,
and those became the busiest. Now a node does not count stalls while it uses 90% of its own processors, and a node whose processors were 90% busy within 5 s takes over from none.

The process's CPU time during a late period cannot tell the two cases apart: a node that runs for 20 ms of every 100 on four cores uses as much as one of five on three shared cores.

## A quiet cluster

At 140 claims a second with 64 partitions, 10 s had 1,400 entries with a command and 820 without: 315 for signed checkpoints, 258 for channels, and 100 each for scrub steps and payout results.
Such items waited 200 ms for a request, which comes every 450 ms. They now wait 25 ms for each replica of the node, up to 2 s, so nothing changes with 8 partitions.
Side by side, with the tick's own rule, that took **0.95** of the CPU time (0.92 to 1.06).

## What failed

| Option | Result |
|---|---|
| A profile-guided build, from 20 s of all five nodes | Side by side 1.01, with periods from 0.92 to 1.18 |
