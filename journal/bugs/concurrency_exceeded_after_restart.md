# `max_concurrency` was exceeded after a node restarted

`concurrency_exceeded_after_restart`. **Found by** a model tester, on three processes.

**How it showed.** A node was killed and started again at once. A bank that takes 8 s had 135 calls in progress for 7.9 s, against a limit of 100. Without the restart it had 99.

**Cause.** The coordinator kept one count for each node, so the new process's first report replaced its predecessor's calls. A restarted coordinator also knew of no [silent node's slots](concurrency_exceeded_after_cut.md).

**Fix.**

- Counts name their process. Those of a replaced one stay taken until they expire.
- While the coordinator may be new, reports repeat the counts of the last grant. It accepts them for one lease and `request_timeout` after its start.
- A count travels with its remaining time. Otherwise a coordinator that kept crashing would renew it, and payouts would stop for good.

| Option | Verdict |
|---|---|
| Keep the count in the restart marker | Rejected: a panic invalidates the marker, and it does not hold other nodes' counts. |
| **Learn it from the other nodes** | Chosen |

**Cost.** A quick restart no longer shortens the wait after a kill: if the node's calls filled the limit, payouts wait for `request_timeout`. The messages have three new fields, which earlier releases ignore. `BenchmarkSimulatedDrain/drop=10` makes 94.2, 94.8 and 93.8% of the gateway's rate, against the 94.5, 94.7 and 95.0% of an earlier commit.

**A crash of all nodes, and the fallback share.** That fix left two cases: no peer had the counts if all processes were killed together (100 calls against a limit of 50), and a new process used its fallback share at once (203 against 200).
Each node now writes the counts that it knows to its restart marker at each tick, and a new process begins with them and leaves its fallback share to its predecessor's calls. The earlier objection to the marker does not hold beside the peers' reports:
if a majority has lost its markers, the cluster has a cold start, whose hold outlasts every call. A node value in the store was written first, and dropped because each save flushes the engine.
The record uses a free slot of the marker's header, so its size and format are unchanged. It has room for about 18 counts, the node's own first. On three real processes, a kill of all gave 200 calls against a limit of 100 before, and 100 with it. The benchmark above makes 93.8, 95.1 and 94.4%.
After a kill of all nodes, payouts now wait as they do after the kill of one.

**Tests.** `TestCallsOfARestartedNodeCountUntilTheyEnd` in `internal/protocol/executor` fails without the fix, and `TestCoordinatorThatKeepsRestartingRenewsNoCalls` without the remaining time.
`TestCallsCountAfterACrashOfAllNodes` and `TestNewProcessLeavesItsFallbackShareToItsPredecessorsCalls` fail without the marker.
