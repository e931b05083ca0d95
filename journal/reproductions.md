# Earlier reproductions under output commit

160 scripts reproduce earlier bugs on real processes. At 62804528, on a loaded machine, 146 passed. These did not:

| Case | Cause | Shown instead by |
|---|---|---|
| `decline_of_paid_claims`, `end_reconciliation_with_backlog`, `first_release_backup_new_scope` | The hold is manual | Copies with `effects release`, which pass. None of 20,000 claims was paid twice. |
| `second_restore_skips_handler` | The same | A copy with a release passes, but its kill now precedes the handler. `TestReleaseWaitsForTheArchive` and `TestRecordIsReopenedIfItWasClosedAfterTheKeptHistory` cover the rules. |
| `retry_runs_on_both_clusters` | The stale restore exits | A copy that restores again: 435 retries got a receipt, one `too_old`, and none ran twice |
| `old_disks_pay_twice`, `lost_position_is_accepted` | Old disks halt | `testOldDataDirectories`; a copy of the second that accepts the loss |
| `stale_listing_reports_gap` | The nodes never become ready on such storage | `TestLocationWithStaleListingsIsRefused` |
| `renewal_reprices_previous_year` | It calls `update_member` | `TestDecemberClaimAfterARenewalUsesItsOwnPlan` |
| `query_starves_send` | Not yet fixed at that commit: 9.4 s | `TestSendCommitsWhileAQueryPollsItsEntities` came later. This run did not repeat the script. |
| `full_action_spool` | Its 10,000 invalid requests without a control group took over 600 s, since each waited for its record's replication. That is fixed, and the script passes in 58 s. | `TestFailedActionDoesNotWaitForItsRecordInAnOutage` |
| `gateway_added_after_cold_start`, `case_variant_after_rollback`, `revoked_token_after_split` | They also failed at 9722a29: two defeated set-ups and a limit | |

A script that only bounds what the bank pays, such as `lost_reissue`, can now pass because nobody releases its hold.
