# One dead node of two made its zone lost

`dead_node_loses_its_zone`. **Found by** a model tester, on real processes.

**How it showed.** Of six nodes with eight partitions, one with 8 votes died. Its zone counted as lost, and no replica moved for three times `replace_after`. Its neighbor, with 7, was replaced in time.

**Cause.** `zoneTally.isFaulty` counted lagging votes, of which one node of two can have most.

**Fix.** It counts the nodes that lag in most of their groups. Lag counts only if such a node is alive, since the only voter of a zone may be the dead one.

**Cost.** A zone of two with one lagging node keeps its other node's leaders and replicas, as it should.

**Tests.** `TestAnySingleDeadNodeOfASmallZoneIsReplaced` and `TestOneLaggingNodeOfTwoLosesNoZone` in `internal/protocol/topology` fail without the fix.
