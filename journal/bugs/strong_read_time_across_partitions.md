# Strong reads of different partitions can go back in time (open)

**How it shows:** A strong read returns, and a later one of another partition, which shares no session or entity with it, sees a `ctx.Now` that is earlier by the skew of the two leaders' clocks.

**Why it stays open:** Each fix adds a wait of 500 ms, or a dependency on one group, to every strong read. [session-time.md](../session-time.md#an-attempt-to-order-all-strong-reads) has the attempt and its numbers.

**Test:** `TestKnownBugStrongReadOfAnotherPartitionCanHaveAnEarlierTime` in `internal/protocol/partition` is the expected failure.

**Why no cheaper fix exists.** Let two leaders' clocks differ by S, and let the second read begin just after the first has returned. If neither sends a message to a node that the
other asks, each time is a function of its own clock and its own partition's history. The same function must serve the fast and the slow clock, since neither node knows which it has, and it must
rise with the clock, or time would stand still. So the second time is the earlier one, unless the first read has waited for S. Every fix is therefore that wait or that common node.
Waiting only in the queries that call `ctx.Now` would spare the others, but would still add 500 ms to each of the ones that need the time.
