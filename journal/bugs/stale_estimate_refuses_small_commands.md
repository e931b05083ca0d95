# One large run had small transactions refused for good

**Found by** a model tester, by reading [the window for large outputs](large_writes_time_out.md). No release has it.

**How it showed.** Two nodes had one partition each. One command wrote 3.75 MB on the first. Then 100 clients sent the same handler transactions of 10 bytes, whose decider was on the second.
From 8 to 12 s later, 25% and 35% of them were `overloaded` in two runs, and none without the large command.

**Cause.** Only a run on the node lowered a handler's estimate, but the home's node admits a transaction, and the decider's nodes run it. Any cluster with more nodes than replicas has such pairs.

**Fix.** A receipt within 500 ms counts as a run with only its result, if the node has not run the handler since it admitted the command. With it, 31 commands were refused in the first 4 s, and none later.
Counting every receipt would instead end the estimate of large transactions that do run on the node.

**What remains.** The home's node does not learn what a decider on other nodes writes, so the window does not bound that.
Small commands are also [refused just after each large run](large_run_refuses_small_commands.md) of their handler.

**Tests.** `TestTransactionsThatRunOnOtherNodesEndALargeEstimate` fails without the fix. `TestReceiptKeepsTheEstimateOfALocalRunOrALargeResult` covers its conditions.
