# For `promtool test rules`: each alert is quiet on a healthy host, and fires on its fault.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy host, with peers that reset their own sessions
    interval: 1m
    input_series:
      - {series: 'up{job="holdfast"}', values: 1x20}
      - {series: holdfast_recovery_seconds, values: 2x20}
      - {series: 'holdfast_resets_total{reason="reset_by_peer"}', values: 0+9x20}
      - {series: 'holdfast_resets_total{reason="hold_expired"}', values: 4x20}
      - {series: holdfast_commit_lag_seconds, values: 0.01x20}
      - {series: holdfast_failed_store_copies, values: 0x20}
      - {series: holdfast_table_entries, values: 80x20}
      - {series: holdfast_table_capacity, values: 100x20}
      - {series: 'holdfast_drops_total{reason="checksum"}', values: 0+1x20}
      - {series: 'holdfast_filter_events_total{event="copy_full"}', values: 3x20}
      - {series: holdfast_self_test_passed, values: 1x20}
      - {series: holdfast_filter_current, values: 1x20}
      - {series: 'holdfast_owners{role="active"}', values: 2x20}
      - {series: 'holdfast_owners{role="standby"}', values: 0x20}
      - {series: 'holdfast_sessions{service="a",state="unprotected"}', values: 0x20}
      - {series: 'holdfast_service_mode{service="a",mode="protect"}', values: 1x20}
      - {series: 'holdfast_sessions{service="b",state="unprotected"}', values: 5x20}
      - {series: 'holdfast_service_mode{service="b",mode="protect"}', values: 0x20}
      - {series: 'holdfast_service_mode{service="b",mode="drain"}', values: 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
  - name: a host with every fault
    interval: 1m
    input_series:
      - {series: 'up{job="holdfast"}', values: 0x20}
      - {series: holdfast_recovery_seconds, values: 11x20}
      - {series: 'holdfast_resets_total{reason="hold_expired"}', values: 0+1x20}
      - {series: holdfast_commit_lag_seconds, values: 3x20}
      - {series: holdfast_failed_store_copies, values: 1x20}
      - {series: holdfast_table_entries, values: 90x20}
      - {series: holdfast_table_capacity, values: 100x20}
      - {series: 'holdfast_drops_total{reason="table_full"}', values: 0+1x20}
      - {series: 'holdfast_drops_total{reason="uncovered_interface"}', values: 0+1x20}
      - {series: 'holdfast_filter_events_total{event="copy_full"}', values: 0+1x20}
      - {series: holdfast_self_test_passed, values: 0x20}
      - {series: holdfast_filter_current, values: 0x20}
      - {series: 'holdfast_owners{role="active"}', values: 0x20}
      - {series: 'holdfast_sessions{service="a",state="unprotected"}', values: 5x20}
      - {series: 'holdfast_service_mode{service="a",mode="protect"}', values: 1x20}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 13}]
