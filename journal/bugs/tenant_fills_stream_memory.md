# One tenant took all memory for streams

`tenant_fills_stream_memory`. **Found by** a model tester.

**How it showed.** Its unread refusals on 40 streams stalled an administrator's `submit --file`.

**Cause.** All streams had one budget.

**Fix.** Each caller has a [share](../caller-shares.md) of it, and of the node's streams, requests for the feed and protected connections.

**Test.** `TestTenantsUnreadStreamsLeaveMemoryForOthers` in `internal/process/server`, and `TestTenantProtectsOnlyItsShareOfTheConnections` in `internal/process/connlimit`.
