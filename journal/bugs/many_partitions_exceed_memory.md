# A restored node with 1,024 partitions exceeds its 2 GiB (partly open)

**Found by** a model tester, on real processes.

**How it shows.** One node with 1,024 partitions, a deployment and 500 commands was restored, and started on two cores of a busy machine. It passed 2 GiB while it [compared its pairs of partitions](cold_start_compares_all_pairs.md).

**Cause.** It leads a million pairs, and kept about 900 bytes for each. The [budget](../node-memory-budget.md) can take memory only from garbage and caches.

| Live heap in MB, from sampled profiles | Before | After | Change |
|---|---|---|---|
| A leader's `peerChannel` | 331 | 235 | No padding: 240 bytes instead of 320 |
| The replicated channel | about 240 | 147 | Channels without a message share one empty cursor |
| The positions of acknowledgements | 179 | below 18 | Freed once the acknowledgement can never be logged |
| The peers' epoch ends | about 115 | below 18 | Interned, in a slice instead of a map |
| The whole heap | 1,744 | 1,180 to 1,380 | |

| Peak resident memory in MiB, single runs | Before | After |
|---|---|---|
| After 200 CPU-s | 2,144 | at most 1,930 |
| After 613 CPU-s | 2,397; the run was ended | at most 1,971 |
| After 1,500 CPU-s | | 2,089 |
| After 2,100 CPU-s | | 2,124; the run was ended |

The first attempt freed positions only if the log covered their entry, which left 70 MB of them. A restored node with 256 partitions peaked at 826 MiB, and returned all 500 receipts.

**Still open.** The peak of 2,089 MiB came with 190 MB of Pebble's iterators, which took 60 MB at other times. A likely cause, which I did not test, is that compactions starve on two full cores, so each iterator has more levels.
About 450 MB for the pairs remain; only a comparison without state for each pair removes those. Neither run had become ready, so the true peak may be higher.

**Test.** `TestColdStartLeavesLittleMemoryForEachPairOfPartitions` in `internal/protocol/node` counts 811 bytes for a pair without the changes, and about 500 with them. It has the expected failure for what remains of the pairs, not for the iterators.
