# `status` called a zone survivable although the other two could not reach each other

**Found by** a model tester, on real processes. All leaders were in the third zone and reached every voter. Its loss stopped every group.

**Cause.** The verdict counted the voters that the leader reaches, and liveness is relayed.

**Fix.** Each node reports the neighbors that only others hear, and heartbeats relay those reports. A group survives only with a majority whose voters all hear each other.
Heartbeats grow only while a link is broken. A link that carries heartbeats and loses large packets is not detected.

**Test.** `TestEveryNodeLearnsOfABrokenLinkButNotOfARestart` in `internal/protocol/node`, and `TestZoneIsSurvivableOnlyWithEvidence` in `internal/process/server`.
