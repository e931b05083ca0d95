# A burst on equally narrow links makes a sound leader give way

`burst_moves_sound_leader`. **Open. Found by** a model tester, on real processes. No release had it.

**How it showed.** Every connection between three regions had 1 MB/s. During each of two deployments to 16 partitions, two or three leaders gave way to another region and returned. Under a light load, 11 of 1,846 attempts ended as `outcome_unknown`, and the longest time without a receipt was 1 s. Nothing was lost. At 5 MB/s, no leader moved.

**Cause.** An entry waits for over 1 s behind the others on its connection. The followers report no delay, since their heartbeats and disks are prompt, so the leader [concludes](../leader-latency.md#a-leader-that-does-not-commit) that they would do better.

**Why it stays.** Followers could report a delay while much data arrives from the leader's node. Leaders would then also stay in a region whose links alone are too narrow for the load, which costs far more. Like [its converse](narrow_region_keeps_leaders.md), this needs the bandwidth between the other zones. The doubling wait before a return bounds the moves.

**Test.** `TestBurstMovesNoLeaderIfAllLinksHaveTheSameBandwidth` in `internal/protocol/node` is an expected failure.
