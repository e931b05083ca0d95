# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: one cut-off node does not mean a lost quorum, but most nodes do
    interval: 1m
    input_series:
      - {series: 'quorate_ready{job="quorate", instance="n1"}', values: 1x8}
      - {series: 'quorate_ready{job="quorate", instance="n2"}', values: 1x8}
      - {series: 'quorate_ready{job="quorate", instance="n3"}', values: 1x8}
      - {series: 'quorate_group_without_leader{job="quorate", instance="n1", group="3"}', values: 1x8}
      - {series: 'quorate_group_without_leader{job="quorate", instance="n2", group="3"}', values: _x4 1x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3m, exp_samples: []}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorateGroupWithoutLeader", group="3"}', value: 1}]

  - name: only a gateway's file that expires within 30 days alerts
    interval: 1m
    input_series:
      - {series: 'quorate_certificate_gateway_expiry_timestamp_seconds{instance="n1", file="certificate_file"}', values: 86400x2}
      - {series: 'quorate_certificate_gateway_expiry_timestamp_seconds{instance="n1", file="authority_file"}', values: 8640000x2}
    promql_expr_test:
      - expr: count by (alertname, file) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="QuorateGatewayCertificateExpiring", file="certificate_file"}', value: 1}]

  - name: a backup is overdue only under a schedule
    interval: 1m
    input_series:
      - {series: 'quorate_backup_timestamp_seconds{job="scheduled", instance="n1"}', values: 0x300}
      - {series: 'quorate_backup_interval_seconds{job="scheduled", instance="n1"}', values: 3600x300}
      - {series: 'quorate_backup_timestamp_seconds{job="unscheduled", instance="n1"}', values: 0x300}
      - {series: 'quorate_backup_interval_seconds{job="unscheduled", instance="n1"}', values: 0x300}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 3h, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 5h
        exp_samples: [{labels: '{alertname="QuorateBackupOverdue", job="scheduled"}', value: 1}]

  - name: a blocked apply loop and a lasting throttle alert, and a short delay does not
    interval: 1m
    input_series:
      - {series: 'quorate_replica_apply_delay_seconds{job="quorate", instance="n1", group="0"}', values: 0 2 0 0 20+60x6}
      - {series: 'quorate_protocol_steps_total{job="quorate", instance="n1", step="core.throttle_run"}', values: 0+5x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 3m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="QuorateApplyLoopStuck"}', value: 1}, {labels: '{alertname="QuorateModuleThrottled"}', value: 1}]

  - name: a halted replica alerts at once
    interval: 1m
    input_series:
      - {series: 'quorate_replica_halted{job="quorate", instance="n1", group="0"}', values: 0 0 1}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="QuorateReplicaHalted"}', value: 1}]

  - name: three of five voters leave no spare one, and four do
    interval: 1m
    input_series:
      - {series: 'quorate_group_voters{job="quorate", instance="n1", group="0"}', values: 5x8}
      - {series: 'quorate_group_current_voters{job="quorate", instance="n1", group="0"}', values: 4x3 3x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorateGroupWithoutSpareVoter"}', value: 1}]

  - name: a zone that the cluster cannot lose alerts, unless that lasts only for a restart
    interval: 1m
    input_series:
      - {series: 'quorate_zone_loss_survivable{job="quorate", instance="n1", zone="a"}', values: 0 0 1 1 0x8}
      - {series: 'quorate_zone_loss_survivable{job="quorate", instance="n2", zone="a"}', values: 1x12}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 7m, exp_samples: []}
      - expr: count by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="QuorateZoneLossNotSurvivable", zone="a"}', value: 1}]

  - name: a short hold does not alert, but a long one and a lost payment do
    interval: 1m
    input_series:
      - {series: 'quorate_effects_held{job="quorate", instance="n1", group="0", gateway="bank"}', values: 1 0 0 1x5}
      - {series: 'quorate_effects_lost_payments{job="quorate", instance="n1", group="0", gateway="bank"}', values: 0x3 1x4}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 3m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorateLostPayments"}', value: 1}, {labels: '{alertname="QuoratePaymentsHeld"}', value: 1}]

  - name: a backlog alerts only once it stops draining
    interval: 1m
    input_series:
      - {series: 'quorate_effects_pending{job="quorate", instance="n1", group="0", gateway="bank"}', values: 500x30}
      - {series: 'quorate_effects_completed_total{job="quorate", instance="n1", group="0", gateway="bank"}', values: 0+100x10 1000x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{alertname="QuorateEffectsStalled"}', value: 1}]

  - name: failed sends alert although a retry hides them from one scrape
    interval: 1m
    input_series:
      - {series: 'quorate_sends_failed{job="quorate", instance="n1", group="0"}', values: 0 1 1 0 1x6}
      - {series: 'quorate_sends_blocked{job="quorate", instance="n1", group="0"}', values: 0x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorateSendsNeedOperator"}', value: 1}]

  - name: a failing expiry handler alerts once
    interval: 1m
    input_series:
      - {series: 'quorate_expiry_failed_rows{job="quorate", instance="n1", group="0"}', values: 3x10}
      - {series: 'quorate_expiry_failed_rows{job="quorate", instance="n2", group="1"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorateExpiryHandlerFails"}', value: 1}]

  - name: unconfirmed payments alert after an hour
    interval: 1m
    input_series:
      - {series: 'quorate_effects_unconfirmed{job="quorate", instance="n1", group="0", gateway="bank"}', values: 3x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: '{alertname="QuoratePaymentsUnconfirmed"}', value: 1}]

  - name: a row that an index lacks alerts
    interval: 1m
    input_series:
      - {series: 'quorate_index_oversized_rows{job="quorate", instance="n1", group="0"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorateIndexHasOversizedRows"}', value: 1}]

  - name: a blocked job alerts
    interval: 1m
    input_series:
      - {series: 'quorate_job_runs_blocked{job="quorate", instance="n1", group="0"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorateJobIsBlocked"}', value: 1}]

  - name: an overdue visit alerts, and a paused job after an hour
    interval: 1m
    input_series:
      - {series: 'quorate_job_visits_overdue{job="quorate", instance="n2", group="1"}', values: 1x10 0x60}
      - {series: 'quorate_job_schedules_paused{job="quorate", instance="n1", group="0"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorateJobVisitsOverdue"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 62m
        exp_samples: [{labels: '{alertname="QuorateJobIsPaused"}', value: 1}]

  - name: the log of reads alerts before and after it drops records
    interval: 1m
    input_series:
      - {series: 'quorate_read_log_backlog_bytes{job="quorate", instance="n1"}', values: 0+200000000x8}
      - {series: 'quorate_read_log_dropped_total{job="quorate", instance="n1"}', values: 0x6 5 9}
      - {series: 'quorate_read_log_refusals_total{job="quorate", instance="n1"}', values: 0x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="QuorateReadLogBacklog"}', value: 1}]
      - expr: count(ALERTS{alertname="QuorateReadsUnrecorded", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a send queue alerts before it is full
    interval: 1m
    input_series:
      - {series: 'quorate_sends_queued_bytes{job="quorate", instance="n1", group="0"}', values: 0+100000000x8}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="QuorateSendQueueFilling"}', value: 1}]

  - name: one refusal of a cloned node alerts
    interval: 1m
    input_series:
      - {series: 'quorate_peer_duplicate_refusals_total{job="quorate", instance="n1"}', values: 0x3 1x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="QuorateDuplicateNode"}', value: 1}]

  - name: slow syncs alert although no scrape meets one, and so does a sync that never ends
    interval: 1m
    input_series:
      - {series: 'quorate_log_syncs_total{job="quorate", instance="slow"}', values: 0+60x10}
      - {series: 'quorate_log_sync_seconds_total{job="quorate", instance="slow"}', values: 0+24x10}
      - {series: 'quorate_log_write_delay_seconds{job="quorate", instance="slow"}', values: 0x10}
      - {series: 'quorate_log_syncs_total{job="quorate", instance="fast"}', values: 0+60000x10}
      - {series: 'quorate_log_sync_seconds_total{job="quorate", instance="fast"}', values: 0+24x10}
      - {series: 'quorate_log_write_delay_seconds{job="quorate", instance="stuck"}', values: 0+60x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="QuorateDiskSlow", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{instance="slow"}', value: 1}, {labels: '{instance="stuck"}', value: 1}]

  - name: a location of the archive alerts while it is down, and again if its repair does not finish
    interval: 1m
    input_series:
      - {series: 'quorate_archive_location_up{job="quorate", instance="n1", location="2"}', values: 0x4 1x12}
      - {series: 'quorate_archive_location_current{job="quorate", instance="n1", location="2"}', values: 0x17}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="QuorateArchiveLocationDown"}', value: 1}]
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 8m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{alertname="QuorateArchiveLocationBehind"}', value: 1}]

  - name: a lasting lag of the frontier alerts once for all partitions, and that of a handover does not
    interval: 1m
    input_series:
      - {series: 'quorate_archive_frontier_lag_seconds{job="quorate", instance="n1", group="0"}', values: 2 16 16 2 20+60x4}
      - {series: 'quorate_archive_frontier_lag_seconds{job="quorate", instance="n2", group="0"}', values: 0x8}
      - {series: 'quorate_archive_frontier_lag_seconds{job="quorate", instance="n2", group="1"}', values: 2 16 16 2 20+60x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="QuorateFrontierLagging"}', value: 1}]
