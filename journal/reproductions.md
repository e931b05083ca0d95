# Earlier reproductions on protocol 4

160 scripts reproduce earlier bugs on real processes. All ran at 96d24372, three at a time on four cores, and 141 passed. None of the other 19 shows a bug: one is a stated limit, and a deliberate change
defeats the set-up of the rest. Each case was shown another way. The copies ran at 96d24372 or 6859fadc, unless the table says otherwise.

| Case | Cause | Shown instead by |
|---|---|---|
| `decline_of_paid_claims`, `end_reconciliation_with_backlog`, `first_release_backup_new_scope`: claims are resubmitted after a restore that loses their payouts | The hold is manual | Copies with `effects release` pass, the last with a backup of `9722a29`. None of 20,000 claims was paid twice. |
| `second_restore_skips_handler`: a second restore falls between a lost payment's record and its handler | The same | A copy with a release passes, but its kill now precedes the handler. `TestReleaseWaitsForTheArchive` and `TestRecordIsReopenedIfItWasClosedAfterTheKeptHistory` cover the rules. |
| `retry_runs_on_both_clusters`: the original commits after the restore has read the archive | The stale restore exits | At 62804528, a copy that restores again: 435 retries got a receipt, one `too_old`, and none ran twice |
| `old_disks_pay_twice`, `lost_position_is_accepted`: all nodes start on old disks | Old disks halt | `testOldDataDirectories`; at 62804528, a copy of the second that accepts the loss |
| `stale_listing_reports_gap`: an object store lists late | The nodes never become ready on such storage | `TestLocationWithStaleListingsIsRefused` |
| `renewal_reprices_previous_year`: a December claim follows a renewal | It calls `update_member`, which corrects a plan | `TestDecemberClaimAfterARenewalUsesItsOwnPlan` |
| `slow_batch_stalls_partition`, `declared_rows_restart_attempts`: a handler loops for 0.35 s, or writes 3.6 MB from a short request | The [instruction limit](instruction-limit.md) rejects it | Copies with `//quorate:instruction-limit` pass. |
| `claims_rollback_to_first_release`, `on_rejection_old_control_leader`, `upgrade_large_cluster`: a rolling restart from the first release | This build refuses peers of that release | Copies that start from `9722a29` pass. |
| `finalize_idle_partition`: payouts of an idle partition wait for the upgrade | The same, and no payout waits under protocol 3 | `TestIdlePartitionLogsAFinalizedUpgradeOnce` |
| `export_lost_with_healthy_holder`: the preferred leader is killed ten times while another node holds an export | It waits 60 s for that leader's return, whose delay [doubles each time](../docs/internals/recovery.md): 4, 8, 16 and over 25 s were measured | A copy with five kills passes. |
| `gateway_added_after_cold_start`, `case_variant_after_rollback` | Their set-ups were already refused at `9722a29` | Their files in `bugs/` |
| `revoked_token_after_split` | A [limit](fault-model-limits.md) | |

A script that only bounds what the bank pays, such as `lost_reissue`, can now pass because nobody releases its hold.
An earlier run, at 62804528, found two bugs that are fixed: a polling query still starved a send for 9.4 s, and each invalid operator request waited for its record's replication.
