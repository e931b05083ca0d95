# A partition that had logged for longer ignored a lost deployment

**Found by** the author of [the deployments' records](unreadable_deployment_bars_nothing.md), a model, by reading. A model tester showed it on real processes.

**How it showed.** Partition 0 activated a version with `Module.Required`. Partition 1 had only staged it when the control group failed, and took a command 10 s later. Partition 0 and the control group then returned to older disks, and the loss was accepted.
Partition 1 gave 14 receipts under the barred version in 0.7 s, until the manual hold reached it with partition 0's earlier start. Without that later command it gave none.

**Cause.** A search began 1 s before the end of the partition's own kept history, and a record has another partition's time.

**Fix.** A rollout stages a version everywhere before it activates it anywhere. So if a staged version bars the active one, the search begins with the epoch in which the kept history ends.
It goes no further back, because a deployment whose loss an operator has acknowledged must not bar commands after each later cold start.

**Cost.** Each search decodes the partition's staged manifests.

**Replaced.** That limit missed a partition with a cold start between the other's activation and the loss, so [a later fix](cold_start_hides_staged_deployment.md) removed it.

**Test.** `TestRecordBeforeTheEndOfTheKeptHistoryBarsUntilItsLossIsAcknowledged` in `internal/protocol/partition` fails without the fix. On real processes, partition 1 then gave no receipt.
