# A stored listing was deleted by one range

**Found by** a model developer, by reading, while [bounding the other range deletions](unbounded_range_deletions.md). It was not shown on real processes.

**Cause.** `deleteListing` removed all segments of a gateway's listing in one entry, when a hold ends or another listing replaces it. The next checkpoint reads them all for the state hash.
Only a listing with the bodies of a million lost payments or more should approach the 256 MiB at which the hash is dropped.

**Fix,** within protocol 5. The gateway's state counts the segments of the present listing, and all stored ones. A release or a new listing only lowers the first count, and scans and steps ignore the segments beyond it.
Each entry deletes 128 KiB of those, or one segment, from the end. A new listing overwrites the ones that it reaches, so the keys need no ID.

**Cost.** Each entry compares two counts for each gateway. An idle partition makes no entry for the deletion, so it takes a step with each collection of dedup records.

**Test.** `TestStoredListingIsDeletedInSteps` in `internal/core`, which was the expected failure.
