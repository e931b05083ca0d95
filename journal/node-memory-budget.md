# One memory budget for a node

Budgets were for each partition, so input within every limit ended a node that hosts many. The manual allows 2 GiB.

## Design

1. **Whatever grows with input has a bound for the node.** It waits, leaves data on disk, or answers with a retryable error. None of that changes a state or a digest.

| Use | Bound for the node | Beyond it |
|---|---|---|
| [Histories of a checkpoint](bugs/deletion_while_degraded_crashes_survivors.md) | 8 MiB for each that is being written | Streamed to a table |
| [Large entries](bugs/burst_of_large_writes_exhausts_memory.md), with their [results](bugs/retries_of_large_results_exhaust_memory.md) | Four at a time, and 128 medium ones | Wait |
| [Bodies of intents](bugs/gateway_outage_exhausts_memory.md) | 128 MiB | Stay on disk |
| [Undo windows, parallel reads and tails](bugs/memory_kept_for_each_group.md) | 64 MiB each | Read again |
| [Unwritten segments](bugs/segments_wait_in_memory.md) | 64 MiB | Read again |
| [A restore's entries](bugs/restore_memory_unbounded.md) | 128 MiB | Read again |

2. **The sum is enforced on the process.** With the caches and the server's budgets, these bounds add up to over 3 GiB. Package `memorybudget` samples the process every 100 ms.
   It sets the runtime's limit to what the memory outside Go leaves of the budget, but at least 128 MiB above the live heap, and takes any deficit from the row cache.

| Other option | Verdict |
|---|---|
| One pool from which every use reserves | Not built. Its holders wait for each other: an entry for a checkpoint, a checkpoint's log for a commit. A group without a majority would also keep its part indefinitely. |
| Smaller bounds that add up to 2 GiB | The row cache would be half its size at all times, for a combination that is rare. |
| A fixed `GOMEMLIMIT` | It ignores Pebble and the modules' instances, and collects without pause above it. |

## Measurements

Peak resident memory in MiB, single runs on three shared cores. The loads ran together: 4,096 transactions of 3.75 MB, bursts of 2,048 retries of 1 MB results, intents of 130 KB for a gateway that is down,
and the deletion of 780 MB of rows. Of three nodes, one was killed first. The memory had no cap: `RLIMIT_DATA` counts reserved addresses, which were 2.5 to 3.7 GiB.

| Cluster | Part 1 only | Both parts |
|---|---|---|
| Three nodes, 64 partitions | 1,817 and 2,500 | 1,614 and 1,861 |
| The same, after reads of 720 MB of rows | | Missed: 2,169 and 2,263 |
| One node, 256 partitions, after reads of 720 MB of rows | | 1,941 |
| One node, 1,024 partitions | | Missed: a live heap of 2.3 GB before the loads began |

That miss is of the final code. Entries that kept 16 MiB of replayed results gave up to 2,384, and 2 MiB gave 1,998 and 2,064 once. The other rows precede that change.
Rows still had 1,087 MB at the peak, so the cache shrinks too slowly. The likely causes are untested: a group evicts nothing while its checkpoint waits, and each referenced row survives one eviction.

The run of 1,024 partitions preceded the bound on writes of segments, which had 380 MB of that heap. A leader also keeps about 530 bytes for each other partition, which is 530 MB if one node leads them all.

The first guess for the burst, that waiting groups keep their rows, was only half of it. The profile then showed 840 MB behind stale pointers in pooled scratch memory.

## A shortage

Both guesses about the cache were right in a test: `TestShortageEvictsRowsThatWereReadOrWaitBehindACheckpoint` fails without a shortage, in which each group writes its waiting checkpoint and evicts rows that were read.
The limit on dirty rows and the memtables now shrink too. The sampler had compared the current rows with the live heap of the last collection, and now uses the rows of that moment.
[Admission by expected output](bugs/large_writes_time_out.md) keeps most of a burst out of the log.

Peak resident memory (`VmHWM`) in MiB, single runs on four shared cores, without a cap. 768 MB of rows were written and read twice. Then came simultaneous bursts of writes and transactions of 3.75 MB,
retries of 1 MB results, intents for a gateway that is down, and deletions. The rows were zeros, to save disk. The changes were not measured one by one on 64 partitions.

| Cluster | Build | Nodes | `backup restore` | The restored node |
|---|---|---|---|---|
| Two of three nodes, 64 partitions | `81e2eb93` | 1,841 and 1,816 | | |
| | Up to the huge pages | 1,806 and 1,804 | 1,682 | 464 |
| One node, 1,024 partitions, three deployments | With the shortage, and 96 MiB of segments | 2,207 | | |
| | With 64 MiB, and memtables that shrink | 2,347 | | |
| | With [bounded relocations](bugs/relocations_exhaust_memory.md) | 2,045 | | |
| | With shared carried entries, up to the end of the deployments | 2,025 | | |
| The same with one deployment, on cores that also built | With the huge pages | 1,856 | 1,008 | 1,520, not ready after 30 s |
| The deployment alone, on free cores | `81e2eb93` | 2,583, in 32 s | | |
| | With the huge pages | 2,271, in 27 s | | |
| | With paced copies | 1,792, in 35 s | | |
| | With one relocation at a time | 1,698, in 46 s; 1,867 after two bursts | | |

So these loads did not repeat the 2.2 GiB on 64 partitions, even before the changes. On 1,024 partitions, the peaks with three deployments came during those, and not in the bursts.
One change stops the huge pages from being faulted in again near the budget. I inferred that cause from spikes of 200 MiB that no heap profile showed, and did not repeat the three deployments with it.

**The restored node that was not ready** was [comparing its pairs of partitions](cold-start-comparison.md). With 1,024 empty ones and four cores of a shared machine, one was ready after 243 s and 695 CPU-s, and peaked at 2,034 MiB.
On two busy cores, neither this build nor `3cee434d` was ready after 120 s. With a deployment, one on two busy cores was not ready after 180 s, and had reached about 2,280 MiB, which is above the budget.

## Still open

- After a cold start, a leader keeps [about 450 bytes](bugs/many_partitions_exceed_memory.md) for each other partition, which is 450 MB if one node leads 1,024.
- A deployment is committed faster than it is written and archived, and busy cores had hidden that. So its copies beyond 128 MiB follow at 32 MiB a second at most, on any number of nodes. A slower disk or archive was not tried.
- `TestCopiesOfALargeDeploymentArePaced` fails without that pace. No Go test covers the huge pages; only the runs above do.
