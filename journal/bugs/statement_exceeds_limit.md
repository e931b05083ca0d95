# A statement above 32 MiB could not release a hold

`contracts/statement_exceeds_limit`. Found by: an independent model tester.

**How it showed.** The required period had 220,000 payments, 44 MiB, so `effects match` got `too_large` and the hold stayed.

**Cause.** A statement had to fit into one request.

**Fix.** The Go client sends a larger one to one node in pages of 4 MiB, and the node joins up to 1 GiB.

**Cost.** The node keeps the statement in memory, and an abandoned upload until the next.

**Test.** `TestStatementAboveTheRequestLimitReachesOneNodeWhole` fails without the fix. The script now releases the hold.
