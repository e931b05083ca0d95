# One failed page discarded the listing

**Found by** a model tester.

**How it showed.** A bank that failed every 25th call kept all payments held.

**Cause.** The reader belonged to one pass, which ended at the first error.

**Fix.** The reader outlives its pass, and repeats the page with a backoff ([the design](../resumable-matching.md)).

**Test.** `TestOnlyAFailedPageIsRequestedAgain` in `internal/protocol/partition`. `TestListingBeginsAgainAfterItsCursorHasExpired` guards the case in which it must still begin again.
