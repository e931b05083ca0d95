# history/dead_partition_blocks_home

**Found by** an independent model tester. Beside a partition without a quorum, a home stranded 4,096 attempts, and then refused all transactions.

**Cause.** A stall was detected for each route, and thousands of routes pass one partition. A home cannot tell which partition of a route has stalled.

**Fix** (protocol 3). The sender to that partition can. Its leader lists in each entry the peers that have acknowledged nothing for 500 ms,
and the entry refuses attempts toward them as `overloaded`, after the check of the fence. That covers commands, queries, sends and restarts.

**Cost.** A live peer that is as slow is refused too. A new leader measures afresh.

**Test.** `TestDeadPartitionStrandsNoAttemptOnANewRoute` in `internal/protocol/partition` failed before the fix. The script passes: 240 attempts are stranded, and 20 of 20 healthy transfers commit.
