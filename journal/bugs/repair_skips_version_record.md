# The repair left a damaged record of a deployment

**Found by** a model tester, on real processes with three locations.

**How it showed.** One copy of a record in `ledger/versions/` was damaged. `archive repair` exited with 0 and left it, and so did `archive rekey`.

**Cause.** Nodes [read those records again](unreadable_deployment_bars_nothing.md), but the repair and the scrub still took them for obsolete ones, of which only the name counts.
By the code, a repair that could decrypt no copy would also give a third location an empty record, which is authentic and bars nothing.

**Fix.** The repair and the scrub replace a damaged copy, as for any object. A record without a decryptable copy is skipped, and is still no error: the third release left some under deleted keys.

**Cost.** The scrub reads one more small object for each such deployment.

**Test.** `TestRepairAndScrubKeepTheContentOfAVersionRecord` in `internal/process/ledger` fails without the fix.
