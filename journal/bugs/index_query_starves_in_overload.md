# A query that scans an index rarely finished in overload

**Found by** a model tester, as a lead. In a recorded overload of two partitions, 1,917 of 2,433 such queries were refused. At least 1,263 of those had been admitted at their home, and were refused in a later round.

**Cause.** Each of a query's requests, two to every partition and two runs, was admitted like a new one, and the first refusal ended the query. Its chance thus fell exponentially with the number of partitions, and the refused ones wasted their other reads.

**Fix.** The wait of a partition's queue refuses only the first run. The bounds on unanswered requests, and on a node's unfinished scans, still apply, and batch priority is refused as before. So, [since a repair](scan_flood_times_out.md), is a round that would wait for the apply loop.
With the same scenario and seed, 176 of 657 were refused. That run had [pauses for a follower](slow_follower_never_catches_up.md) too, which were undone.

**Cost.** An overloaded partition serves the scans that other homes have admitted, up to 128 at once for each node.

**Test.** `TestOverloadRefusesOnlyTheFirstRunOfAQueryThatScansAnIndex` in `internal/protocol/partition` fails without the fix.
