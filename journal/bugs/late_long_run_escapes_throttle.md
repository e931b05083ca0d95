# A scan whose last run was its only long one escaped the throttle

`late_long_run_escapes_throttle`. **Found by** a model tester, by reading, and then on real processes. It came with the fix of [`index_query_throttles_itself`](index_query_throttles_itself.md), and was not released.

**How it showed.** Eight clients repeated a query that scanned an index, read one row of another partition, and then computed. None was refused for 12 s, in which another module's slowest commands took 0.2 to 0.4 s
instead of 0.03 to 0.14 s. The module's debt then stayed at 32 s, so its other long queries got no run at all. Four such queries that exhausted their fuel together throttled it for a minute instead of 4 s.

**Cause.** Every run with a fetched row counted as a restart, although the earlier runs had been short, and so had passed under any debt.

**Fix.** A run at a cut reports whether it was long, and only the runs after such a one are restarts. The query's first run does not count, since it can run on another replica, which has its own debts.

**Cost.** A query that is refused at its first long run has wasted its earlier rounds.

**Test.** `TestFirstLongRunOfAScanIsThrottledAsANewRequest` in `internal/protocol/partition`.
