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

**When it is stored.** Storing a node's value flushes its engine, so a node does so only at a graceful stop, and when a position has not advanced for 3 s, at most every 15 s. A position
that reached the archive in the last 21 s before all nodes crashed can still be forgotten, and effects then wait for one replica of that partition.

**Test.** `TestRestartOfAllNodesKeepsThePositionOfAPartitionWithoutReplicas` in `internal/protocol/node`

**Open part.** `TestCrashOfAllNodesKeepsARecentPositionOfAPartitionWithoutReplicas`, in the same package, is the expected failure for such a recent position.
