# A polling query starved a send

`adoption/query_starves_send`. **Found by** an independent model tester.

**How it showed.** A sent command that discovers 16 entities took 0.21 s. While one client polled a query of two partitions every 20 ms, it took from 3.4 s to over 30 s.

**Cause.** A new query counted as 500 ms old, and a send as at most 250 ms. Every query therefore ended the send's attempt, and the send began again, as young as before.

**Fix** (protocol 4, `internal/core/waiters.go`). A query is as old as its first try, like a command. The constant age dated from before queries
[gained age with their conflicts](scheduled_query_starves.md). Raising the send's age instead would have made clients wait longer behind a backlog of sends.

**Test.** `TestSendCommitsWhileAQueryPollsItsEntities` in `internal/protocol/partition` fails without the fix.
