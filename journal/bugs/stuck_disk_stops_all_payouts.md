# One stuck disk stopped the payouts of all nodes

`effects/stuck_disk_stops_all_payouts`. Found by: an independent model tester.

**How it showed.** With one node's disk blocked during a drain, 0 of 128 later claims were paid.

**Cause.** Permits that were granted to a blocked apply loop counted as calls in flight, and its backlog as demand.

**Fix.** Permits that are not collected within 300 ms are revoked, with their executor's request and backlog.

**Cost.** None measured.

**Test.** `TestBlockedExecutorsKeepNoPermits` fails without the fix. The script now has 128 paid.
