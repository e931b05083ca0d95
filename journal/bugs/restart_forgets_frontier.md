# A restart of all nodes forgets the frontier

`restart_forgets_frontier`. **Open.** Its author predicted it, and an independent model tester reproduced it on three processes.

**How it showed.** All nodes stopped gracefully, and all but the only replica of one partition started again. The other partitions served, but 16 new payouts waited
until that node ran, although it had been idle for longer than a segment interval. `quorate status` named the partition.

**Cause.** The frontier is only in memory, and only a partition's replicas publish its position.

| Option | Why it is not built |
|---|---|
| Require no position of a partition that the vector does not name | After any transaction with that partition, the vector names it. |
| Log the stable vector, or store the frontier on each node | It adds a stored format, which restores and cold starts must invalidate. |
| Let a leader read the other partition's end from the archive | A listed segment has not always passed the check for a restore's marker, nor is its epoch always confirmed. The reader would have to repeat both checks. |

**Test.** `TestKnownBugRestartForgetsTheFrontier` in `internal/protocol/partition` is an expected failure.
