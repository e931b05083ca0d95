# Nodes that have never run block a restart

**Found by** a model tester.

**How it showed.** Four nodes were added to three, and never started. After a reboot, the three did not serve. `token revoke` failed too.

**Cause.** The clock guard, the token lease and a revocation each need half of the registered nodes.

**Fix.** From protocol 6, the topology marks an added node until the control leader has its first report, and those quorums omit it.

Counting only the nodes with a replica would need no mark. It was rejected: healing then shrinks the set while a cut-off side keeps its lease by the old one, so a revocation could be confirmed that this side never learns.
A strong read that calls `ctx.Now` still waits 500 ms for an unstarted node, as for any that is down.

**Tests.** `TestNodesThatHaveNeverRunCountTowardNoQuorum` in `internal/protocol/node`.
