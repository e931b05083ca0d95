# A restart of all nodes forgets the frontier

`restart_forgets_frontier`. **Fixed.** Its author predicted it, and an independent model tester reproduced it on three processes.

**How it showed.** All nodes stopped gracefully, and all but the only replica of one partition started again. The other partitions served, but 16 new payouts waited
until that node ran, although it had been idle for longer than a segment interval. `quorate status` named the partition.

**Cause.** The frontier was only in memory, and only a partition's replicas publish its position.

| Option | Verdict |
|---|---|
| Require no position of a partition that the vector does not name | After any transaction with that partition, the vector names it. |
| Log the stable vector | It changes the replicated state, and a leader logs it only while it has entries to write. |
| Store the frontier on each node | Chosen. It was first rejected because restores and cold starts seemed to invalidate it. But a restore writes new data directories, and a cold start begins a later epoch, which no stored position covers. |
| Let a leader read the other partition's end from the archive | A listed segment has not always passed the check for a restore's marker, nor is its epoch always confirmed. The reader would have to repeat both checks. |

**When it is stored.** Storing a node's value flushes its engine, so a node does so only at a graceful stop, and when a position has not advanced for 3 s, at most every 15 s.

**Test.** `TestRestartOfAllNodesKeepsThePositionOfAPartitionWithoutReplicas` in `internal/protocol/node`

## Recent positions

**How it showed.** A position that had reached the archive in the last 21 s before all nodes crashed was still forgotten.

**Fix.** Every 100 ms, a node copies the positions that have changed into its restart marker, which costs no system call. That is the right lifetime: if the markers are lost too, the start is a cold one,
and needs a majority of every partition anyway. The records end with the others if the log is not the one that the last process left, so a restored directory inherits none.

**Cost.** 1 KiB of the marker for eight partitions. An earlier build truncates those cells, and a later one finds them empty.

**Test.** `TestCrashOfAllNodesKeepsARecentPositionOfAPartitionWithoutReplicas` in `internal/protocol/node` was the expected failure.
