# Continuing load kept a hold open

**Found by** a model tester.

**How it showed.** With round trips of 200 ms, one partition emitted intents faster than matching read them.

**Cause.** The scan of intents had no fixed end, and ran whatever the listing had. Each batch of 500,000 payments repeated it (`hold_rereads_pending_intents`).

**Fix.** Intents are read only for keys that have not finished, only until those are found, and only up to the sequence of the scan's first page ([the design](../resumable-matching.md)).

**Test.** `TestOrdinaryHoldReadsNoBacklog` in `internal/protocol/partition`, and `TestScanOfIntentsWithZeroValuesHasBoundedPagesAndAFixedEnd` in `internal/core`.
