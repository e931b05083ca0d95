# The deletion of a row of a dropped table ended the feed

`dropped_dependent_blocks_feed`. **Found by** a model tester, on real processes.

**How it showed.** `feed read` failed at an `expiry` record for good.

**Cause.** A dependent was deleted under a version that lacks its table, and the converter required the table.

**Fix.** Such a row now waits. The converter needs no table for a deletion, so stored records are readable.

**Test.** `TestDeletionFromATableThatItsVersionLacksIsConverted` in `internal/library/feed`.
