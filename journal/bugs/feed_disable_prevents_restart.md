# storage/feed_disable_prevents_restart

**Found by** an independent model tester. After `quorate feed disable` on a cluster whose feed was never enabled, every node exited at its next start with
`decode *wire.FeedState`, and later backups could not be restored.

**Cause.** The all-default `FeedState` encodes to zero bytes, so the stored value is only its five-byte checksum header. `verifyValue` takes a value of that
length for one without a checksum, and returns the header as the record.

**Fix.** `recordStore` decodes any record that is only a header, with a valid checksum, as empty. `verifyValue` is unchanged: with `>=` it would give the scrub
other bytes to hash, so replicas of two builds would diverge, and it would miss the values to which the scrub has added a second header. No stored byte or
digest changes, so the fix needs no protocol version, and opens existing data and backups. It has no cost.

**Tests.** `TestPartitionOpensAfterDisablingAFeedThatWasNeverEnabled` (one and two headers, protocols 2 and 3) and `TestEmptyRecordWithAWrongChecksumIsCorrupt`
in `internal/core` failed before the fix. The script passes: 3 ready nodes, 40 of 40 rows.
