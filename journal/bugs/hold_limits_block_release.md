# A hold cannot end after the loss of over 2 million payments (open)

**Found by** a model, by reading.

**How it shows.** The comparison stops with "payments are lost or pending, limit is 2000000", and begins again.

**Cause.** One node keeps every lost payment in memory, with its body, from the comparison to the delivery.

**State.** Not fixed. Only listed payments count toward the limit, so a backlog of any size does not. Recording each batch at once would bound the comparison, but the marks and the deliveries also load all records,
and each lost payment takes a mark on every partition: 128 million rows at this limit with 64 partitions. All three must be paged together. A statement is still kept in one node's memory.

**Test.** `TestKnownBugHoldRecordsNoLossBeyondItsLimit` in `internal/protocol/matching` is expected to fail.
