# A lost region's replicas waited for nodes that had room

Fixed before any release had it. **Found by** a model that compared the room check of [leader placement](../leader-placement.md) with that of the fifth release. It was shown with the planner, not on real processes.

| Case | Cause | Fix |
|---|---|---|
| A node with a third of the median speed and 70% idle received no replica. | Its use, in its own cores, was compared with its capacity in cores of the median speed, so its slowness counted twice. | Each term is a share of the capacity in its own unit. |
| The control group did not heal while the survivors were over 80% busy, which a region's loss makes likely. | The exception for a replica without work had been dropped. | It is back. |

**Tests.** `TestLostZoneHealsOnASlowNodeThatIsMostlyIdle` and `TestControlGroupHealsOnSaturatedNodes` in `internal/protocol/topology`. The fifth release heals in both cases.

One wait is new, and intended. The fifth release counted stolen time as at most twice the node's own use, and so copied replicas to a machine whose host left it no time for them.
