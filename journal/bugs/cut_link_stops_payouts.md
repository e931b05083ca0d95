# One cut link stopped a node's payouts

`effects/cut_link_stops_payouts`. Found by: an independent model tester.

**How it showed.** With the link between n1 and n3 cut, n3 sent no payout: 40 of 60 were paid after 60 s.

**Cause.** n3 could not reach the coordinator, and its concurrency without a lease rounds down to 0.

**Fix.** A node without grants also sends its reports through each candidate in turn, which relays them to its own coordinator. A relayed report does not count toward the majority, so two coordinators cannot both have one.
A minimum of one call for each node was rejected, because it exceeds a small `max_concurrency`.

**Cost.** Four messages for each relayed report.

**Test.** `TestNodeThatCannotReachTheCoordinatorGetsALease` fails without the fix. The script now has 60 paid after 0.5 s.
