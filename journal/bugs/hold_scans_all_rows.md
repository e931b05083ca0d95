# A hold read all rows for each 500,000 listed payments

**Found by** a model, by reading.

**How it showed.** One lost payment in each batch, or a dedup retention below two minutes, made every partition read all its rows repeatedly.

**Cause.** Batches counted all listed payments, and finished keys expired with the dedup records.

**Fix.** Batches count only payments without a finished key, so one scan serves any listing with fewer than 500,000 of those. Its cursors are stored every 10 s. From protocol 5, finished keys are kept for at least 3 minutes.

An entity's keys are its first rows, so the scan now also seeks past the others once it has met 32 of them. Three entities with 5,000 rows each take one page instead of two or more.

**Still open.** A real loss costs that one scan of all keys. To call a key lost is to prove that no partition has ever emitted it, and a key is a hash that does not name its entity. These were reasoned, not built:

| Option | Why not |
|---|---|
| Trust the finished keys of the whole dedup retention | Less strict. A payment that an operator has resolved as applied weeks before the bank lists it would be booked twice, and existing data does not name those resolutions. |
| A row for each key, ordered by its hash | Exact, and the cost would follow the listed payments. But every payment gets a random write into a range that grows for good, which the storage of old rows is built to avoid, and existing data needs a background build. |
| Merge the finished keys into sorted runs | Exact, with sequential writes of 12 bytes a payment. It is the design to build, with the same background build, and is a new stored structure rather than a fix. |
| Take the keys from the discarded entries in the archive | A new or old archive lacks them, and so does any archive for the last calls. One such key still costs the scan. |

**Test.** `TestEachLeaderContinuesTheScanOfAllRows` in `internal/protocol/partition`, and `TestFinishedKeysOutlastAShortDedupRetention` and `TestScanOfEffectKeysSkipsTheOtherRowsOfAnEntity` in `internal/core`.
`TestKnownBugLostPaymentMakesTheHoldReadAllOldKeys` is the expected failure.
