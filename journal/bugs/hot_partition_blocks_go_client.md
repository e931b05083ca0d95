# One partition's backlog took every slot of a Go client

`hot_partition_blocks_go_client`. **Found by** a model tester, on real processes.

**How it showed.** A client that overloaded partition 0 got no receipt from the idle partition 1. A second client did.

**Cause.** All partitions shared the slots of `MaxInFlight`, and a call kept its slot while it waited in a backlog, for up to 28 s. A partition without a quorum did the same.

**Fix.** Each partition also has an equal share of as many more slots, and a wait for capacity [ends after 1 s](../overload-timeout.md). A client can have twice as many unfinished calls.

**Test.** `TestOverloadedOrUnavailablePartitionLeavesSlotsForTheOthers` in `client`.
