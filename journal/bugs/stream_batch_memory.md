# Request batches were decoded before any limit applied

**Found by:** An independent model tester (`storage/stream_batch_memory`).

**How it showed:** 40 streams that each sent a million empty requests in 2 MB left a node with over 4 GiB.

**Cause:** A batch was bounded only by its encoded size, and nothing bounded the sum over a node's streams.

**Fix:** The codec counts a batch's requests, and the bytes of operations that can hold lists, before it decodes them. Each stream charges its batch,
unfinished requests and unread responses to the node. Streams over HTTP/2 get the write deadline too. That costs one more pass over each batch, which
was not timed. The script now peaks at 122 MiB.

**Test:** `TestBatchOfManyEmptyMessagesIsNotDecoded` and `TestStreamsShareOneMemoryLimit` in `internal/process/server`.
