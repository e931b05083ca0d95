# What a split still needs

The [placement unit](placement-unit.md), the owners of keys, [spares](spare-partitions.md) and [their backups](added-partitions-in-backups.md) exist. The plan, the barrier, the copy, `Close` and `Open` do not,
so no user can split a partition or add a spare. This page lists what those steps must handle, as found while their prerequisites were built. All of it is from reading the code.

## Routing

- Every reader still uses the config's root table. Each call of `Placement.GetPartitionCount` must get the current one. `ClusterDescription.partition_count` is the root count.
- The leader table, `Frontier.servingCount` and the index coordinator are sized once.
- `successor.knowsAllLeaders`, `Archive.CheckBegun`, the statuses that matching reads, and the placement that a restore and a replay pass to `core.Open` use the root count too.
- `placement.Table.ApplySplits` has no planner. `placement.NewUnits` takes 0.35 ms at 8 partitions and 5.5 ms at 1,024, so it must be cached outside `core.Open`, which runs at each rollback.

## Messages

`corepb/split.proto` is defined, and nothing sends it. The leaves, the plan's stored state, the copy's items, the feed's record and the client's table are not defined.

## State

`state.ClassifyKey` and `ClassifyMetadataField` give each family's action at a split. Nothing executes those actions yet.

| State | To handle |
|---|---|
| Jobs | Their keys are one family that stays, but the barrier must wait for runs. An overdue visit can be months old, and its row moves. |
| Holds of revoked callers | A child needs a copy. |
| Expiry | An attempt is an ordinary hold without a command ID, and drains like any other. Marks of earlier protocols can remain, so each child recounts `mark_count`. |
| An unmatched event's intent | It has no entity, so it must be drained. |
| The command gate | A channel's confirmation carries an accepted loss, so the comparisons of a cold start must include opened children. |
| The log of reads | Each new path that answers a query must set `Result.OtherEntities`. |

## Spares

- `channels.Table.IsSpare` marks each case that `Open` must end. `GroupPlacement.state` must become serving at the switch.
- A spare has an idle executor and logs gateway configs, so the copy must hide its outboxes until `Open`.
- `status` and `partition list` omit spares, and the planner counts one like any partition.
- If the control group loses an addition that the archive has, further additions are refused until a restore. A spare that loses all its disks needs a restore too.
- A node that joins after an addition, and more than 56 spares, are untested. The model's `--full` searches were not repeated after its move to `models/`.
