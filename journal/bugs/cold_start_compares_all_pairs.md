# A cold start's time grows with the square of the partition count (open)

**Found by** a model tester, with a restored node of 1,024 empty partitions. [The memory budget's page](../node-memory-budget.md) has the figures.

**Cause.** Each partition [compares its history with every other](../cold-start-comparison.md) before it serves. In a simulated cluster, the partitions sent each other 15 KB with 8 partitions, and 3.2 MB with 64.

**Fix.** None was tried.

**Test.** `TestColdStartTrafficFollowsThePartitionCount` is the expected failure.
