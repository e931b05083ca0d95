# A burst on equally narrow links makes a sound leader give way

`burst_moves_sound_leader`. **Found by** a model tester, on real processes. No release had it.

**How it showed.** Every connection between three regions had 1 MB/s. During each of two deployments to 16 partitions, two or three leaders gave way to another region and returned. Under a light load, 11 of 1,846 attempts ended as `outcome_unknown`, and the longest time without a receipt was 1 s. Nothing was lost. At 5 MB/s, no leader moved.

**Cause.** An entry waits for over 1 s behind the others on its connection. The followers report no delay, since their heartbeats and disks are prompt, so the leader [concludes](../leader-latency.md#a-leader-that-does-not-commit) that they would do better.

**Fix.** A burst ends by itself, and a fault does not. Entries may stay overdue for as long as the uncommitted entries of all the node's leaders need at 256 KiB/s, and for 10 s at most.
The backlog counts as of the overdue entry's append, and later only while commits advance, so the commands that queue behind a lost entry add nothing.

| Rejected on paper | Why |
|---|---|
| Followers report a delay while much data arrives | Leaders would stay in a region whose links alone are too narrow for the load. |
| Periodic padded heartbeats measure each link | A token bucket passes small probes undelayed, and large ones cost traffic between regions for ever. |
| The successor sends a probe as large as the backlog | A small entry that waits behind another group's burst passes it. |

**Cost.** Under load, a leader behind links that lose large packets gives way later: by 4 s for each MiB that its node had uncommitted. A burst of over 11 s still moves leaders.

**Tests.** `TestBurstMovesNoLeaderIfAllLinksHaveTheSameBandwidth` and `TestLeaderLeavesARegionWhoseLinksStayTooNarrowForItsLoad` in `internal/protocol/node`.
