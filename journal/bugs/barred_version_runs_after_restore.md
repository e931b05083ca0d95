# A version that a lost deployment bars took commands

`barred_version_runs_after_restore`. **Found by** a model tester. It was what [`lost_deployment_reactivates_barred_version`](lost_deployment_reactivates_barred_version.md) had left.

**How it showed.** After a restore that lost a deployment with `Module.Required`, the earlier version committed commands until the operator deployed again. Its payments were held.

**Cause.** Only the payment hold read the lost decisions, after the partitions had begun to serve, and it keeps them on one partition.

**Fix.** Every partition has logged the deployment itself. During a hold for its own history, each replica reads its discarded entries, and the leader then refuses each new one that
could run a barred version, also by a call (`partition/versiongate`). The bar ends with a version that has the names, or with the hold. The earlier objection, that commands would then need the
archive after a power loss, fell with [`old_disks_serve_while_archive_unreadable`](old_disks_serve_while_archive_unreadable.md).

| Other design | Why not |
|---|---|
| The restore writes the names into the configs | It misses a cold start with `--accept-data-loss`. |
| A logged bar | It needs protocol 5, so it misses the restore of every released cluster. |
| Deploy the lost version again unaided | A restore is often meant to undo it. |

**Cost.** Each process reads its partitions' discarded segments once while the hold lasts. As a leader it takes no command until then, unless it has started during the hold of an ordinary cold start.
At first only leaders read them, so a change of leader during a hold and an archive outage stopped commands (`TestNewLeaderTakesCommandsDuringAHoldAndAnArchiveOutage`). After an ordinary cold start, that is the lineages and
usually no segment. After `--until`, it is all that was discarded; that time was not measured.

Later faults of this fix are [`send_reaches_barred_version`](send_reaches_barred_version.md), [`restarted_leader_waits_for_archive`](restarted_leader_waits_for_archive.md) and [`empty_mount_lifts_bar`](empty_mount_lifts_bar.md).

**Not covered.** A deployment of the fourth release is unknown to a partition that had not archived it, or [whose segment with it is unreadable](unreadable_deployment_bars_nothing.md). Sends and timers that the version had accepted still run. No money leaves on any of these, as before.

**Tests.** `TestVersionThatALostDeploymentBarsTakesNoCommand` and `TestBarOfALostDeploymentOutlastsAColdStartAndEndsWithTheRelease` in `internal/protocol/partition`; `TestLostPaymentWaitsForTheRepeatOfALostDeployment` in `e2e`.
