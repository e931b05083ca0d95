# One partition's backlog takes every slot of a Go client (open)

`hot_partition_blocks_go_client`. **Found by** a model tester, on real processes.

**How it showed.** A client that overloaded partition 0 got no receipt from the idle partition 1. A second client did.

**Cause.** All partitions share the slots of `MaxInFlight`, and a call keeps its slot while it waits in a backlog.

**Fix, not tried.** Bound each backlog's share of the slots.

**Test.** `TestBacklogOfOnePartitionLeavesSlotsForTheOthers` in `client` is the expected failure.
