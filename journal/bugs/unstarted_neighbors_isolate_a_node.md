# A node among unstarted ones never joins

**Found by** a model tester.

**How it showed.** Twenty nodes were added to three, and n12 was started first. It was still not ready after 80 s, and the others listed it as down. n4 joined at once.

**Cause.** Beyond nine nodes, a node gossips with its groups' replicas and with its neighbors on a ring. All of those had never run, so it learned of no control leader to report to.

**Fix.** That ring omits the unstarted nodes. One that knows no control leader reports to every control replica, and is then put on the ring.

Making each unstarted node a neighbor of the control replicas was rejected: hundreds of dead neighbors would slow their heartbeats to the living ones.

**Tests.** `TestNodeJoinsAmongNodesThatHaveNeverRun` in `internal/protocol/node`.
