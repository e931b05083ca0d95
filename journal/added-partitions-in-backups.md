# Backups and restores with a growing number of partitions

## Problem

A manifest, a chain, the restore's cut and the fence's observation each took the number of partitions from the config. Once a cluster adds partitions, a backup from before the addition
restored a cluster without them. That cluster could then found the same IDs again, over their ledgers. After a split it would also lack their entities.

## Decision

The archive's directories give the count. A partition that the backup lacks begins empty at the position of a new group, and the existing cut algorithm rolls it forward. `backup/added_partitions.go` has the rules.

| Question | Options | Choice |
|---|---|---|
| What a restore does with a partition that the backup lacks | Start it empty; replay it from its first entry | Replay. An empty start ends its ledger at every restore, and could not restore a child. It costs that partition's whole history, until the next backup includes it. |
| `--until` and `--no-roll-forward` for it | Ignore them, to keep its first epoch; apply them | Apply them. Damage is a reason for an earlier cut, so a damaged spare must not fail one. Its ledger then has a second root, and a backup with the first is refused as discarded. |
| A chain across an addition | Begin a new chain; give only the new groups a full image | The second. A group without a base already had that form, and a full backup for each addition would copy everything. |
| A spare without a leader | Fail the backup; omit it and those after it | Omit them, since the archive restores them. |

The restored node's check of the archive counts the partitions again, so a spare that the old cluster archives after the restore has read it makes that restore stale.

## What a split must add

- A planned child that has received a message must be in every backup, or a restore without the archive finds no consistent cut. `listBackupGroups` may omit only spares outside a plan.
- The restore asks each machine at the cut whether it is a spare. That must be false for a child from its `Open`, and a closed parent must stay among those that decide the hold's causes.

## What failed

A test restored the backup from before the addition, and then a later one. The later one was refused as discarded: an idle spare never archives its last entries without output, so the first restore had reused their indexes.
Any idle partition does that, so it was left.
