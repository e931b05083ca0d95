# A version that a lost deployment bars takes commands

`barred_version_runs_after_restore`. **Found by** a model tester. **Open**; it is what [`lost_deployment_reactivates_barred_version`](lost_deployment_reactivates_barred_version.md) has left.

**How it shows.** After a restore that loses a deployment with `Module.Required`, the earlier version commits commands until the operator deploys again. Its payments are held.

**Cause.** Only the payment hold reads the lost decisions, after the partitions have begun to serve, and it keeps them on one partition.

**A fix** must refuse the module's commands on every partition from its first entry until the lost decisions are known, which would lengthen every cold start.

**Test.** `TestVersionThatALostDeploymentBarsTakesNoCommand` in `internal/protocol/partition`.
