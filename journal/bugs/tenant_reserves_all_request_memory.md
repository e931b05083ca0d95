# One tenant reserved all memory for HTTP requests

`tenant_reserves_all_request_memory`. **Found by** a model tester.

**How it showed.** With 32 idle connections to each node, every other request got 429, `token revoke` too.

**Cause.** A declared length was reserved from one budget for all callers.

**Fix.** A body is charged as it arrives, to its caller's [share](../caller-shares.md). A body above 8 KiB is copied about once more.

**Test.** `TestDeclaredLengthReservesNoMemory` and `TestCallersUnfinishedBodiesLeaveMemoryForOthers` in `internal/process/server`. `TestUnfinishedBodiesAreChargedTheirBuffer` replaces the test that expected the reservation in advance, with the same bound of 15 bodies.
