# A statement during a listing crashed the node

**Found by** a model that read the fetching of pages ahead, and then ran it on three processes. No release had it.

**How it showed.** After a cold start the bank took 0.2 s for each page of 80 KB. An operator ran `effects match`, as the log advises during a long hold. The node that read the listing ended with a nil dereference.

**Cause.** Each reply began the next call, also after its pass had ended. That chain went on for up to 8 MiB of pages, while a later pass replaced the comparison and then dropped it. The next call read the period of a nil comparison.

**Fix.** A call is made ahead only while its reader runs. Passes are serial, so the comparison is then the reader's own.

**Cost.** No page is fetched in the rest between two passes, which is normally one tick of 500 ms in 10 s.

**Test.** `TestEndedComparisonFetchesNoFurtherPage` in `internal/protocol/matching` panics without the fix.
