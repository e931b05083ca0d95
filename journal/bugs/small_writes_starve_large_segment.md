# Small writes could starve a segment above the budget

`small_writes_starve_large_segment`. **Found by** a model tester, by reading the fix of [`segments_wait_in_memory`](segments_wait_in_memory.md). It was not shown on real processes:
a segment reaches 64 MiB only if the feed is enabled and several kinds of work spend their budgets in one entry.

**Cause.** Such a segment waited until the node wrote nothing. Segments of up to 32 KiB never wait, but were counted, so overlapping ones could hold it back, and every larger segment behind it. The end of a write did not wake it either.

**Fix.** Small writes are not counted, and the end of a write applies the same rule as a reservation.

**Cost.** Up to 32 KiB for each running write is outside the budget, which never limited those.

**Test.** `TestSmallWritesDoNotStarveASegmentAboveTheBudget` in `internal/protocol/partition/checkpoint`.
