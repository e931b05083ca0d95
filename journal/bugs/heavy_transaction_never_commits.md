# A transaction of over 16 billion fuel never committed beside another module

**Found by** an independent model tester, by reading (C11 of [K31](K31.md)).

**Cause.** Each restart runs the handler again, and adds to its version's debt. At 32 s of debt the next run was aborted, and the retry began without its discovered reads.

**Fix** (protocol 3). A debt names the attempt that was charged last, whose restarts are not throttled. Beyond the bound no other long run is admitted, so one request continues, and the
others are refused until time has repaid the debt. A retry has another priority, so it gets no such exemption.

**Cost.** That request can occupy its decider with one run for each of its restarts. Other entries are applied between them.

**Test.** `TestOneTransactionAtATimeCommitsBeyondTheBoundOfItsDebt` in `internal/core` fails without the fix.
On three real processes, a heavy command with 60 undeclared reads commits after 18 s; before, it was still refused after 75 s.
