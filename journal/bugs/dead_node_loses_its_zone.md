# One dead node of two makes its zone lost (open)

`dead_node_loses_its_zone`. **Found by** a model tester, on real processes.

**How it showed.** Of six nodes with eight partitions, one with 8 votes died. Its zone counted as lost, and no replica moved for three times `replace_after`. Its neighbor, with 7, is replaced in time.

**Cause.** `zoneTally.isFaulty` counts lagging votes, of which one node of two can have most.

**Fix, not tried.** Count the nodes that lag.

**Test.** `TestEitherNodeOfAZoneOfTwoIsReplacedOnceItIsDead` in `internal/protocol/topology` is the expected failure.
