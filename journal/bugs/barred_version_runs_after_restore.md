# A version that a lost deployment bars takes commands

`barred_version_runs_after_restore`. **Found by** a model tester. **Open**; it is what [`lost_deployment_reactivates_barred_version`](lost_deployment_reactivates_barred_version.md) has left.

**How it shows.** After a restore that loses a deployment with `Module.Required`, the earlier version commits commands until the operator deploys again. Its payments are held.

**Cause.** Only the payment hold reads the lost decisions, after the partitions have begun to serve, and it keeps them on one partition.

**A fix** must refuse the module's commands on every partition from its first entry until the lost decisions are known, which would lengthen every cold start.
It would also make all commands depend on the archive and on every other partition after a power loss, which now only payments do.

**What it can harm.** `Module.Required` protects rows that the later version has written, and the restored history has none. The earlier version sees exactly the rows that it saw at that time.
The one thing that outlives the loss is a payment: its handler runs only after `effects release`, which waits for this decision, and the intents that the earlier version emits meanwhile cannot be resent.
So a client can get a receipt from logic that the operator had replaced, as after any lost deployment, and no money leaves on it.

**Test.** `TestVersionThatALostDeploymentBarsTakesNoCommand` in `internal/protocol/partition`.
