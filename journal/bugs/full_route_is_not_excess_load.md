# Two refusals of a transaction were not marked as excess load

**Found by** a model developer, in [the rule for lock waits](../lock-waits.md).

**How it showed.** The clients end a call after 1 s only if every refusal has a retry delay. One for a full route had none, nor had one from a decider whose entry had spent its budget.
The clients treated both like an outage, and so queued that excess load until their deadline.

**Fix.** A route's queue adds the delay if a request has left it in the last 250 ms. A route that fills in a failover frees no attempt, so its refusals stay unmarked.
From protocol 5, the outcome of an attempt says whether the budget has ended it. Neither refusal sets `at_capacity`, which would hold back the client's other commands for the home.

**Cost.** In the first 250 ms after an overloaded decider has failed, a refusal is still marked. The next one is not, and exempts the call.

**Tests.** `TestRefusalForAFullRouteIsExcessLoadOnlyWhileTheRouteMakesProgress`, and `countReceipts` in `TestEntryRefusesRunsOnceItsBudgetIsSpent`.
