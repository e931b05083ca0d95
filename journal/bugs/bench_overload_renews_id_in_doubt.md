# The overload benchmark ran a command twice

**Found by** a model tester, on real processes, in [the load generator's renewal of IDs](../cold-start-too-old.md).

**How it showed.** `quorate bench --scenario overload` failed 333 checks after two of its three nodes had paused for 2 s. The cluster's answers were right.

**Cause.** The scenario keeps each failed request until the overload has ended, and sent it again with its `IDStore`, which states that the ID has never run. The client then renewed the ID of a command whose outcome was unknown.

**Fix.** That scenario renews no ID. It has no cold start, so that costs nothing. The same run then passed, with 341 unknown outcomes.

**Test.** `TestDeferredRequestThatMayHaveRunKeepsItsID` in `internal/verify/bench`.
