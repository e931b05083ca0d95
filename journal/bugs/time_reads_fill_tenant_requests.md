# Beside a dead node, a tenant's reads of the time got its commands refused (open)

**Found by** a model tester, by reading [the order of strong reads](strong_read_time_across_partitions.md), which causes it. Another one reproduced it.

**How it showed.** One tenant sent 400 strong reads and 20 commands a second to one of three processes. No answer was wrong. Each row is one run of 4 s.

| Case | Commands refused | Reads refused |
|---|---|---|
| All nodes run, and the reads call `ctx.Now` | 0 of 78 | 0 of 1,560 |
| One node is dead, and they do not | 0 of 78 | 0 of 1,559 |
| One node is dead, and they do | 34 of 78 | 609 of 1,558 |

**Cause.** Without a confirmation of every node, such an answer waits 500 ms. It counts among the tenant's 128 unfinished requests meanwhile.

**Why it is open.** No fix was tried. The wait prevents a wrong answer, so it stays. A held answer could leave that count, but it still occupies a connection and memory, and would need a bound of its own.

**Test.** `TestReadsBesideASilentNodeStayWithinATenantsUnfinishedRequests` in `internal/protocol/node/timebarrier` is the expected failure `time_reads_fill_tenant_requests`. It counts the held answers, without the HTTP server.
