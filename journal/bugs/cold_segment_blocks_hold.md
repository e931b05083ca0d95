# A cold segment of an earlier loss blocks a manual hold

`cold_segment_blocks_hold`. **Found by** a model, from reading the code, and reproduced in a test of the archive.

**How it showed.** The search for lost decisions failed on a segment that a much earlier restore had discarded, and that a lifecycle rule had since moved to cold storage. No release is possible before that search ends.

**Cause.** Only the segment itself showed that it preceded the hold's period.

**Fix.** For a cold epoch, the time of its fork decides. A fork within the period still needs its segments.

**Test.** `TestLostDecisionsNeedNoColdSegmentOfAnEarlierLoss` in `internal/process/ledger` fails without the fix.
