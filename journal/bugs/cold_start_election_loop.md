# The load of a cold start kept moving leaders

`cold_start_election_loop`. **Found by** a model developer, in [the measurements of cold starts](../cold-start-comparison.md).

**How it showed.** Five nodes with 724 or 1,024 partitions were not ready after 70 to 100 s.

**Cause.** Four loops, each of which adds load once messages are late. [The journal](../cold-start-comparison.md#the-elections) has their counts.

**Fix.**

- A follower that only suspects its leader rolls nothing back, unless the term changes or it stays without a leader for 600 ms.
- While a partition compares its channels, its followers wait 2 s for a silent leader, and leadership does not return to the preferred node.
- A late comparison is not relayed while its node answers others.
- Leaders count as fallen silent with their region only if their gossip has ended too. A starved process measures its neighbors as distant.

On ten cores, 1,024 partitions are now ready after 30 to 37 s.

**Cost.** A leader that falls silent during a comparison prolongs it by 2 s instead of 0.3 s; one that is killed is replaced at once. In a group without a majority, a follower's session reads wait 600 ms longer for its rollback.

**Tests.** `TestFalseSuspicionRollsNothingBackButALastingOneDoes` and `TestStartingGroupReplacesOnlyALeaderThatStaysSilentAndReturnsLater` in `internal/protocol/replica`,
`TestLateComparisonIsNotRelayedWhileItsNodeAnswersOthers` in `internal/protocol/partition`, and `TestLeaderHasFallenSilentWithItsRegionOnlyIfTheGossipHasEndedToo` in `internal/protocol/roundtrip`.
