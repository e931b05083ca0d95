# A stream over its tenant's rate queued commands in the socket

`tenant_stream_queues_writes`. **Found by** a model tester, on real processes.

**How it showed.** While another process used up a tenant's rate, a Go client's attempts waited for 38 s, and 1,804 of 2,000 commands ended as `outcome_unknown`.

**Cause.** The stream's reader slept for 100 ms after each batch with a refusal. A client that sent more than 10 batches a second was never caught up with.

**Fix.** The reader pauses for 50 µs for each refused request and each 4 KiB. Only a client that has more than 20,000 a second refused on one stream falls behind, by 0.8 s for 16,384 calls.
A flood of small batches now costs a node as much as one of large batches always did.

**Test.** `TestStreamOverItsRateRefusesSmallBatchesWithoutQueueingThem` in `internal/process/server`.
