# Strong reads of different partitions can go back in time (open)

**How it shows:** A strong read returns, and a later one of another partition, which shares no session or entity with it, sees a `ctx.Now` that is earlier by the skew of the two leaders' clocks.

**Why it stays open:** Each fix adds a wait of 500 ms, or a dependency on one group, to every strong read. [session-time.md](../session-time.md#an-attempt-to-order-all-strong-reads) has the attempt and its numbers.

**Test:** `TestKnownBugStrongReadOfAnotherPartitionCanHaveAnEarlierTime` in `internal/protocol/partition` is the expected failure.
