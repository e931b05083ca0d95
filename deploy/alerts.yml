# Prometheus alert rules for one cluster in each job. alerts_test.yml tests them.
groups:
  - name: quorate
    rules:
      - alert: QuorateNodeDown
        expr: up{job="quorate"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operating/runbook.md#dead-node
      - alert: QuorateNodeNotReady
        expr: quorate_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up."
          runbook: docs/operating/runbook.md#dead-node
      - alert: QuorateGroupWithoutLeader
        expr: count by (job, group) (quorate_group_without_leader) > on (job) group_left count by (job) (quorate_ready) / 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Most nodes know no leader of group {{ $labels.group }}."
          runbook: docs/operating/runbook.md#lost-quorum
      - alert: QuorateGroupWithoutSpareVoter
        expr: max by (job, group) (quorate_group_current_voters) <= max by (job, group) (floor(quorate_group_voters / 2) + 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failure stops group {{ $labels.group }}."
          runbook: docs/operating/runbook.md#dead-node
      - alert: QuorateZoneLossNotSurvivable
        expr: min by (job, zone) (quorate_zone_loss_survivable) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The loss of zone {{ $labels.zone }} would stop a group or the archive."
          runbook: docs/operating/runbook.md#lost-zone
      - alert: QuoratePartitionHalted
        expr: max by (job, group) (quorate_partition_halted) == 1
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.group }} has halted."
          runbook: docs/operating/runbook.md#restore
      - alert: QuorateReplicaHalted
        expr: quorate_replica_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "The replica of partition {{ $labels.group }} on {{ $labels.instance }} cannot apply a log entry."
          runbook: docs/operating/runbook.md#halted-replica
      - alert: QuoratePartitionNotServing
        expr: max by (job, group) (quorate_partition_serving) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.group }} has a leader, but admits no commands."
          runbook: docs/operating/runbook.md#lost-quorum
      - alert: QuorateApplyLoopStuck
        expr: quorate_replica_apply_delay_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} applies no entries of group {{ $labels.group }}."
          runbook: docs/operating/runbook.md#stuck-apply-loop
      - alert: QuorateModuleThrottled
        expr: sum by (job) (increase(quorate_protocol_steps_total{step="core.throttle_run"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A module's requests are refused because its handlers use too much fuel."
          runbook: docs/operating/runbook.md#throttled-module
      - alert: QuorateClockUntrusted
        expr: quorate_clock_trusted == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is not trusted."
          runbook: docs/operating/runbook.md#wrong-clock
      - alert: QuorateRequestsFailing
        expr: sum by (job) (rate(quorate_requests_total{code=~"overloaded|unavailable|outcome_unknown"}[5m])) / sum by (job) (rate(quorate_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of attempts are refused or time out."
          runbook: docs/operating/runbook.md#overload
      - alert: QuorateCommandsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(quorate_command_duration_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "p99 of commands is over 50 ms."
          runbook: docs/operating/runbook.md#overload
      - alert: QuorateDiskSlow
        expr: >-
          rate(quorate_log_sync_seconds_total[5m]) / rate(quorate_log_syncs_total[5m]) > 0.1
          or quorate_log_write_delay_seconds > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Log writes on {{ $labels.instance }} take over 100 ms."
          runbook: docs/operating/runbook.md#overload
      - alert: QuorateDiskFilling
        expr: quorate_disk_free_bytes / quorate_disk_size_bytes < 0.15 or predict_linear(quorate_disk_free_bytes[6h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is 85% full, or will be full within a day."
          runbook: docs/operating/runbook.md#full-disk
      - alert: QuorateDiskAlmostFull
        expr: quorate_disk_free_bytes / quorate_disk_size_bytes < 0.05
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is 95% full."
          runbook: docs/operating/runbook.md#full-disk
      - alert: QuorateEffectsStalled
        expr: sum by (job, gateway) (quorate_effects_pending) > 0 unless sum by (job, gateway) (rate(quorate_effects_completed_total[5m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Intents wait for gateway {{ $labels.gateway }}, and none completes."
          runbook: docs/operating/runbook.md#gateway-outage
      - alert: QuorateSendsNeedOperator
        # A send leaves these gauges while its retry is in flight.
        expr: max by (job, group) (max_over_time(quorate_sends_failed[2m]) + max_over_time(quorate_sends_blocked[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Sends on partition {{ $labels.group }} have failed or are blocked."
          runbook: docs/operating/runbook.md#failed-sends
      - alert: QuorateExpiryHandlerFails
        expr: max by (job) (quorate_expiry_failed_rows) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The expiry handler of a module fails, so its rows stay."
          runbook: docs/operating/runbook.md#failed-expiry
      - alert: QuorateIndexHasOversizedRows
        expr: max by (job) (quorate_index_oversized_rows) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An index lacks rows whose keys exceed a limit, so its scans fail."
          runbook: docs/operating/runbook.md#oversized-index-keys
      - alert: QuorateJobIsBlocked
        expr: max by (job) (quorate_job_runs_blocked) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The active version of a module cannot continue a job's run, or its caller is held."
          runbook: docs/operating/runbook.md#blocked-jobs
      - alert: QuorateJobVisitsOverdue
        expr: max by (job) (quorate_job_visits_overdue) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The runs of a job have gone on without rows that keep failing."
          runbook: docs/operating/runbook.md#overdue-visits
      - alert: QuorateJobIsPaused
        expr: max by (job) (quorate_job_schedules_paused) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A job has been paused for an hour, and visits no row."
          runbook: docs/operating/runbook.md#blocked-jobs
      - alert: QuorateReadLogBacklog
        expr: quorate_read_log_backlog_bytes >= 256 * 1024 * 1024
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot archive its records of reads, and drops further ones at 1 GiB."
          runbook: docs/operating/runbook.md#archive-lag
      - alert: QuorateReadsUnrecorded
        expr: increase(quorate_read_log_dropped_total[10m]) + increase(quorate_read_log_refusals_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot record reads, and has answered some without a record or, if it is strict, refused them."
          runbook: docs/operating/runbook.md#archive-lag
      - alert: QuorateSendQueueFilling
        # Half of one module's limit.
        expr: max by (job, group) (quorate_sends_queued_bytes) >= 512 * 1024 * 1024
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Sends and timers on partition {{ $labels.group }} take over half of a module's limit."
          runbook: docs/operating/runbook.md#full-send-queue
      - alert: QuoratePaymentsHeld
        expr: max by (job, gateway) (quorate_effects_held) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No payment goes to gateway {{ $labels.gateway }} until its hold ends. 'quorate effects lost' says what that needs."
          runbook: docs/operating/runbook.md#held-payments
      - alert: QuorateLostPayments
        expr: max by (job, gateway) (quorate_effects_lost_payments) > 0
        labels: {severity: critical}
        annotations:
          summary: "The history lacks payments of gateway {{ $labels.gateway }}, or operators' decisions."
          runbook: docs/operating/runbook.md#held-payments
      - alert: QuorateEffectsNeedOperator
        expr: sum by (job, gateway) (quorate_effects_needing_review + quorate_effects_failed_callbacks) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Intents of gateway {{ $labels.gateway }} wait for an operator."
          runbook: docs/operating/runbook.md#gateway-outage
      - alert: QuoratePaymentsUnconfirmed
        expr: sum by (job, gateway) (quorate_effects_unconfirmed) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The look-ups of gateway {{ $labels.gateway }} do not confirm some accepted payments."
          runbook: docs/operating/runbook.md#unconfirmed-payments
      - alert: QuorateReplicaDiverged
        expr: increase(quorate_replica_divergences_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} computed a wrong result for partition {{ $labels.group }}."
          runbook: docs/operating/runbook.md#diverged-replica
      - alert: QuorateCertificateExpiring
        expr: quorate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires within 30 days."
          runbook: docs/operating/runbook.md#certificates-and-tokens
      - alert: QuorateGatewayCertificateExpiring
        expr: quorate_certificate_gateway_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.file }} of gateway {{ $labels.gateway }} on {{ $labels.instance }} expires within 30 days."
          runbook: docs/operating/runbook.md#certificates-and-tokens
      - alert: QuorateCertificateReloadFailed
        expr: quorate_certificate_reload_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has invalid certificate files, and could not start with them."
          runbook: docs/operating/runbook.md#certificates-and-tokens
      - alert: QuorateIssuerUnreachable
        expr: quorate_oidc_fetch_failed == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch the OIDC issuer's keys, and will refuse its tokens after 24 hours."
          runbook: docs/operating/runbook.md#certificates-and-tokens
      - alert: QuorateDuplicateNode
        expr: sum by (job) (increase(quorate_peer_duplicate_refusals_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A second process has the identity of a node."
          runbook: docs/operating/runbook.md#certificates-and-tokens
      - alert: QuorateTokensRefused
        expr: sum by (job, code) (rate(quorate_token_refusals_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Requests are being refused as {{ $labels.code }}."
          runbook: docs/operating/runbook.md#certificates-and-tokens
      - alert: QuorateOperatorActionsPending
        expr: quorate_operator_actions_pending > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot record operator actions in partition 0 and the control group."
          runbook: docs/operating/runbook.md#lost-quorum
      - alert: QuorateArchiveLagging
        expr: min by (job, group) (quorate_archive_lag_seconds) > 60 or max by (job, group) (quorate_archive_lag_seconds) > 540
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The ledger of partition {{ $labels.group }} does not reach the archive."
          runbook: docs/operating/runbook.md#archive-lag
      - alert: QuorateFrontierLagging
        expr: max by (job) (quorate_archive_frontier_lag_seconds) >= 20
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Effects wait for the archive. 'quorate status' names the partitions whose entries it lacks."
          runbook: docs/operating/runbook.md#frontier-lag
      - alert: QuorateArchiveLeaseExpired
        expr: min by (job) (quorate_archive_lease_held) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node can read the archive, so no effect is sent."
          runbook: docs/operating/runbook.md#archive-lag
      - alert: QuorateArchiveLocationDown
        expr: min by (job, location) (quorate_archive_location_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A node cannot use location {{ $labels.location }} of the archive. The loss of another would stop effects."
          runbook: docs/operating/runbook.md#archive-location
      - alert: QuorateArchiveLocationBehind
        expr: min by (job, location) (quorate_archive_location_current) == 0 and min by (job, location) (quorate_archive_location_up) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Location {{ $labels.location }} of the archive lacks objects, and its repair has not finished."
          runbook: docs/operating/runbook.md#archive-location
      - alert: QuorateBackupOverdue
        expr: time() - max by (job) (quorate_backup_timestamp_seconds) > 2 * (max by (job) (quorate_backup_interval_seconds) > 0)
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The nodes have completed no backup for two intervals and two hours, so a restore takes longer."
          runbook: docs/operating/runbook.md#overdue-backup
      - alert: QuorateMixedBuilds
        expr: count by (job) (count by (job, version) (quorate_build_info)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Nodes have run different builds for 6 hours."
          runbook: docs/operating/runbook.md#upgrade
