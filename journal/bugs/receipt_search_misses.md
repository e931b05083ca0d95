# The receipt search missed commands before delayed transactions

`history/receipt_search_misses`. **Found by:** An independent model tester, on fc25118.

**Symptom.** 170 of 200 look-ups missed a command that had committed during a decider's outage.

**Cause.** The bisection took 16 early leaves as the time of a position, but a run of delayed transactions carries its
decider's time.

**Fix.** Only leaves without a decision count, and the probe reads on until it has 16 of those or a late leaf.

**Cost.** A probe may read a whole run of delayed transactions.

**Test.** `TestSearchFindsACommandBeforeARunOfDelayedTransactions` fails without the fix. The script finds 200 of 200.
