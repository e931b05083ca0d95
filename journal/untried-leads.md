# Untried leads

Earlier testers and the project's own pages left suspected bugs that nobody had tried. A model tester tried those that could be a loss, a second payment or a wrong answer.
Each run used real processes of eb121b78, with one node, and no load or fault but those named. None showed a loss or a second payment.

## Run

| Lead | What happened | Verdict |
|---|---|---|
| `--until` without any gateway | The cut omitted `jobs cancel`. The restore announced a hold, but the job ran and changed its row, in both runs. With a gateway it waited, and `effects lost` listed the cancellation. No money can move, since a module with an effect cannot be deployed there. | Fixed: [`cancelled_job_runs_without_gateway`](bugs/cancelled_job_runs_without_gateway.md) |
| `fetchProof` reads the archive before it authorizes the leaf | One tenant's requests made another's old proofs `overloaded`. The leaf names the caller, so it must be read first; the missing share is the cause. A foreign leaf was never returned. | Open: [`tenant_fills_archive_reads`](bugs/tenant_fills_archive_reads.md) |
| A restore between a version's staging and its activation | The catalog had the version as inactive, and the activation was an open lost decision. Commands were refused. Its `Module.Required` barred the rollback, and a new version without its field was told to list that in `Module.Dropped`. Deploying it again resumed the commands. A cut before the staging barred commands too, but no deployment. | Confirmed, and it errs towards refusing. An expiry handler was not tried. |
| A rehearsal with a well-formed empty listing | Each of the archive's listed prefixes was answered as empty in turn. Only a partition's list of epochs made the rehearsal end early with exit code 0, at 6 of 8 leaves; it reported a larger `max_loss_seconds`. The node of a restore from that listing exited with `the restore is stale`. | Confirmed, outside the fault model: the archive lists what it has confirmed. Nothing was lost. |
| Listing pages without keys | With three such pages before every listing, the rehearsal reached the same cut. `readListingPage` extends the timeout for each page; slow pages were not run. | Does not occur |
| An added gateway is matched from an old cold start | Its account had a foreign payment from just before the cold start. There was no hold and no lost payment, and payouts continued. | Does not occur |

## Read only

| Lead | Verdict |
|---|---|
| `receipt_lookup_after_archive_loss` | Stands as documented. `compareHome` flags each receipt whose home it cannot read, unless the runtime derived the ID. Both clients and the `audit` command have the flag. It needs one ID on two homes, and an accepted gap. |
| `waiting_request_misses_lost_session` | The [remainder](bugs/waiting_request_misses_lost_session.md) needs `K14`, which is outside the fault model. |
| `diverged_replica_advises_restore` | The halt's reason still ends with "restore all partitions to one moment". The log line before it says to confirm with `quorate status`. Only wording. |
| `bank_misreports_first_response` | A gateway that states a wrong outcome breaks its contract, and no node can tell. |
| `lost_payment_handler_omits_subject` | Stands. Nothing checks `SubjectFields` or `SendsHeld`, so a module that ignores [that duty](../docs/operating/matching.md#the-module) can pay twice after lost history. |
| A stale lineage in a rolled-back location | `LastIndex` is only a lower bound, and segments decide between histories (`stale_lineage.go`). No loss was found. That location detects a missing last segment less well. |
| A cold pack under `ListLostDecisions` | A cold pack of an earlier loss is passed over. One that has the lost entries themselves is an error, so the release waits until it is readable. |
| A key that the issuer replaces under one `kid` | Stands: within 5 s of a fetch, its token is refused as invalid instead of `unavailable`. Nothing runs. |

## Not tried

- Possible wrong answer: `native_stack_overflow`, which needs arm64.
- Possible loss: `unverified_segment_damage_window`, `slow_detection_of_row_damage`, `accepted_gap_loses_proofs`.
- Stalls: `wiped_node_not_ready_256_partitions`, `cold_start_with_cut_link_over_30s`, `slow_location_slows_restore`, `slow_zone_attracts_non_voters`, `pebble_does_not_close`, `expiry_falls_behind`,
  `filters_exceed_page_cache`, `rebuild_of_large_state_failed_on_machines`, `two_restores_both_exit`, `http2_body_counts_as_headers`, `result_proof_needs_same_origin`, `scan_uses_up_tenant_rate`, `manual_hold_needs_gateway_in_configs`.
- Judged earlier by reading, without a test: `restore_from_two_locations_one_rolled_back`, `archive_rollback_during_outage`, `rehearsed_copy_keeps_membership`, `visit_finishes_during_hold`,
  `lost_restriction_is_only_listed`, `late_request_passes_pause`, `stuck_log_entry`.
- Without a name: an entry's leaves above 32 MiB in a snapshot; the unbudgeted work of `applyPaymentReport` and `tryBeginRun`; a rehearsal before a partition's first segment; 429s on look-ups that slow the sends;
  all leaders on one node while the archive refuses writes; deployments of 15 to 48 s in an overload.

## After the changes of protocol 6

Model testers left these. None has a test.

| Lead | Evidence |
|---|---|
| Under the race detector, `effects pause` on 64 partitions is slower than in the fifth release. Adopting a catalog took 0.30 s of a profile, against 0.16 s. | Few samples, on an overloaded machine |
| A rare `Table.Scan` under writes sorts all dirty rows, and took 27% of the apply loop in `BenchmarkApply`. | One profile |
| The check of package state moves the receiver of each method value to the module's heap. | Counted in `claims`, which avoids it |
| A table whose load fails once, as for lack of descriptors, stays on Pebble's slower path until a compaction. | By reading |
| A backup does not verify the checksums of its values. | Shown with one replica |
| Two concurrent `cluster add` commands can register one address in two spellings. | By reading |
| A forwarded look-up has no `Cache-Control`, so a caching proxy might answer it. | By reading |
| A real restore beside `backup prune`; the command gate's duration after a long `--until`; a memory limit of a real cgroup | Not run |
