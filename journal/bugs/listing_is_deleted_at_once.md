# A stored listing is deleted by one range (open)

**Found by** a model developer, by reading, while [bounding the other range deletions](unbounded_range_deletions.md). It was not shown on real processes.

**Cause.** `deleteListing` removes all segments of a gateway's listing in one entry, when a hold ends or another listing replaces it. The next checkpoint reads them all for the state hash.
Only a listing with the bodies of a million lost payments or more should approach the 256 MiB at which the hash is dropped.

**Not fixed,** for lack of time. A new listing reuses the old one's keys, so a deletion in steps needs the listing's ID in them.

**Test.** `TestStoredListingIsDeletedInSteps` is the expected failure.
