# The deletion of index entries counts toward no limit (open)

**Found** by [a review of indexes](../indexes-review.md). One command deleted 1,000 rows with 1,000 keys each. Five nodes on three cores answered it after 1.6 s, the partition answered no query for about 3 s, and its replicas logged a stalled apply loop. Nothing was lost.

**Cause.** A run is charged for the entries of the rows that it puts. Those that a `Delete` or a `Put` removes depend on the previous row, which the run need not have read, and which may be on another partition.
The entries of an index that the running version lacks are not charged either.

**Options.** Reading each previous row in the run costs another attempt for a remote one, and lets a deployment make a `Delete` fail. Deleting entries in later steps breaks the rule that every entry has its row. Neither was built.

**Test.** `TestDeletedEntriesCountTowardTheWriteLimit` in `internal/core` is the expected failure.
