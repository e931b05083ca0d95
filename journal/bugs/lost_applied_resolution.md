# backup/lost_applied_resolution (open)

**Found by** a model tester, on real processes. An operator paid a refused transfer by other means and resolved it as `applied`. A restore lost the command too.
The hold ended with no report, and the next day's transfer paid the same 10,000 cents under another key.

**Cause.** The fix of [K2](K2.md) marks only the resolved key. The payment is in no listing, and `ledger.Resolution` has neither the outcome nor the body, so it never becomes a lost payment.

**Open** for lack of time; no fix was tried. A fix looks possible: record the outcome and the body, and compare each `applied` resolution whose key the listing lacks
as if it were listed. A record precedes its proposal, so it may stand for a resolution that never committed; an operator should confirm it before a module books it.

**Test.** `TestAppliedResolutionOfALostCommandKeepsPaymentsHeld` in `internal/partition` is the expected failure.
