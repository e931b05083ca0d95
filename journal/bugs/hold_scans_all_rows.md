# A hold read all rows for each 500,000 listed payments

**Found by** a model, by reading.

**How it showed.** One lost payment in each batch, or a dedup retention below two minutes, made every partition read all its rows repeatedly.

**Cause.** Batches counted all listed payments, and finished keys expired with the dedup records.

**Fix.** Batches count only payments without a finished key, so one scan serves any listing with fewer than 500,000 of those. Its cursors are stored every 10 s. From protocol 5, finished keys are kept for at least 3 minutes.

**Still open.** A real loss costs that one scan; [the design](../resumable-matching.md) says why.

**Test.** `TestEachLeaderContinuesTheScanOfAllRows` in `internal/protocol/partition`, and `TestFinishedKeysOutlastAShortDedupRetention` in `internal/core`.
