# A busy leader hands over and returns

`busy_leader_bounces`. **Found by** the [runs on 15 machines](../tail-at-full-size.md#what-stands-in-the-way).

**How it showed.** After a region's return, the hottest partition changed between two nodes four times in 14 s, and stopped for 1.6 s. A simulated replica whose apply loop stalls only while it leads changed five times in 12 s.

**Cause.** A task that waited 1 s for the apply loop counted as a stall, even behind a backlog that any leader would have. As a follower, the replica had less work and was healthy at once, so leadership returned after 2 s.

**Fix.** Only the ticks in which the loop finishes no entry count toward a handover. A replica that has handed over for that declines leadership for 10 to 80 s, like one whose commits were overdue. A follower with a backlog still declines a transfer.

**Cost.** A loop that is slow, but finishes an entry in every tick, keeps its leadership until placement moves it. What delayed the loop on the 15 machines was not traced, and they were not run again. The first handover to such a node [still stops its partition](handover_to_slow_node_stalls.md).

**Test.** `TestLeaderWhoseApplyLoopHasABacklogStays` and `TestLeadershipReturnsLateToAReplicaThatStallsOnlyAsLeader` in `internal/protocol/replica`.
