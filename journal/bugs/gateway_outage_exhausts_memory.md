# A gateway's outage exhausted a node's memory

`gateway_outage_exhausts_memory`. **Found by** a model tester, on real processes.

**How it showed.** With a gateway down, 10,000 intents of 130 KB on 64 partitions ended their leader.

**Cause.** Each partition and gateway had a window of 32 MiB, and the node no limit.

**Fix.** The windows of a node share 64 MiB, and another 64 MiB is divided equally among them, so that one gateway's backlog keeps no other out. A window always has room
for one intent. Bodies that are read again for a retry have a limit of the same size, and leave memory after their call.

**Cost.** Under that limit, each retry of an evicted intent reads it again. The one intent for each window is beyond the budget.

**Test.** `TestWindowsOfANodeShareOneBudget` in `internal/protocol/executor`.
