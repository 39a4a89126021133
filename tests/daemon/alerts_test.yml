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
      - {series: 'holdfast_resets_total{service="a",reason="bad_message"}', values: 0+2x20}
      - {series: 'holdfast_resets_total{service="a",reason="abandoned"}', values: 0+1x20}
      - {series: 'holdfast_sessions{service="a",state="live"}', values: 200x20}
      - {series: holdfast_oldest_unhandled_seconds, values: 0.3x20}
      - {series: holdfast_loop_silent_seconds, values: 0.25x20}
      - {series: holdfast_sync_wait_seconds, values: 0.3x20}
      - {series: holdfast_loop_load_ratio, values: 0.7x20}
      - {series: 'holdfast_upstream_links{state="up"}', values: 1x20}
      - {series: 'holdfast_upstream_links{state="down"}', values: 0x20}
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
      - {series: holdfast_unattended_sessions, values: 1x20}
      - {series: 'holdfast_resets_total{reason="hold_expired"}', values: 0+1x20}
      - {series: holdfast_commit_lag_seconds, values: 3x20}
      - {series: holdfast_loop_silent_seconds, values: 6x20}
      - {series: holdfast_sync_wait_seconds, values: 12x20}
      - {series: 'holdfast_stalls_total{cause="frozen"}', values: 0+1x20}
      - {series: 'holdfast_upstream_links{state="down"}', values: 1x20}
      - {series: holdfast_paused_record_readers, values: 1x20}
      - {series: holdfast_undelivered_messages, values: 1x20}
      - {series: holdfast_record_backlog_ratio, values: 0.9x20}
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
        exp_samples: [{labels: "{}", value: 20}]
  - name: four faults that terminals feel, beside an upgrade and a drain
    interval: 10s
    input_series:
      - {series: 'holdfast_resets_total{instance="bad_release",reason="message_too_long"}', values: 0x8 200x9}
      # Its terminals dial again at once.
      - {series: 'holdfast_sessions{instance="bad_release",state="live"}', values: 200x18}
      - {series: 'holdfast_resets_total{instance="gave_up",reason="reset_by_peer"}', values: 0x8 200x9}
      - {series: 'holdfast_sessions{instance="gave_up",state="live"}', values: 200x8 0x9}
      - {series: 'holdfast_restarts_total{instance="flapping"}', values: 0+1x18}
      - {series: 'holdfast_recovery_seconds{instance="unreachable_peer"}', values: 30x18}
      - {series: 'holdfast_unattended_sessions{instance="unreachable_peer"}', values: 0x18}
      - {series: 'holdfast_disconnected_owners{instance="frozen"}', values: 1x18}
      - {series: 'holdfast_oldest_unhandled_seconds{instance="hung"}', values: 0+10x18}
      - {series: 'holdfast_sessions{instance="upgraded",state="live"}', values: 200x11 0 200x5}
      - {series: 'holdfast_sessions{instance="upgraded",state="held"}', values: 0x11 200 0x5}
      - {series: 'holdfast_restarts_total{instance="upgraded"}', values: 0x10 2x7}
      - {series: 'holdfast_oldest_unhandled_seconds{instance="upgraded"}', values: 0x11 8 0x5}
      - {series: 'holdfast_upstream_links{instance="upgraded",state="down"}', values: 0x11 1 0x5}
      - {series: 'holdfast_sessions{instance="drained",state="live"}', values: 200x8 0x9}
      - {series: 'holdfast_drain_sessions_left{instance="drained"}', values: _x8 0x10}
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="bad_release",alertname="HoldfastResetsSurged"}', value: 1}
          - {labels: '{instance="gave_up",alertname="HoldfastResetsSurged"}', value: 1}
          - {labels: '{instance="gave_up",alertname="HoldfastSessionsFell"}', value: 1}
          - {labels: '{instance="flapping",alertname="HoldfastRestartingOften"}', value: 1}
          - {labels: '{instance="frozen",alertname="HoldfastGatewayFrozen"}', value: 1}
          - {labels: '{instance="hung",alertname="HoldfastInputUnhandled"}', value: 1}
  - name: a daemon that counted its resets before it was first scraped
    interval: 1m
    input_series:
      - {series: 'holdfast_resets_total{instance="rebooted",reason="rebooted"}', values: 0x2 stale _x8 10x9}
      - {series: 'holdfast_resets_total{instance="rebooted",reason="reset_by_peer"}', values: 0x2 stale _x8 3x9}
      - {series: 'holdfast_uptime_seconds{instance="rebooted"}', values: 900+60x2 stale _x8 20+60x9}
      - {series: 'holdfast_resets_total{instance="newly_scraped",reason="rebooted"}', values: _x12 10x9}
      - {series: 'holdfast_uptime_seconds{instance="newly_scraped"}', values: _x12 900+60x9}
    promql_expr_test:
      - expr: count by (instance, reason, alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{instance="rebooted",reason="rebooted",alertname="HoldfastSessionsLost"}', value: 1}
      - {expr: ALERTS, eval_time: 19m, exp_samples: []}
  - name: a gateway that keeps trying to resume its sessions
    interval: 1m
    input_series:
      - {series: 'holdfast_recovery_seconds{instance="firewalled"}', values: 25x3}
      - {series: 'holdfast_unattended_sessions{instance="firewalled"}', values: 0x3}
      - {series: 'holdfast_sessions{instance="firewalled",state="held"}', values: 49x3}
      - {series: 'holdfast_sessions{instance="firewalled",state="live"}', values: 1x3}
      - {series: 'holdfast_recovery_seconds{instance="a_few_are_off"}', values: 25x3}
      - {series: 'holdfast_unattended_sessions{instance="a_few_are_off"}', values: 0x3}
      - {series: 'holdfast_sessions{instance="a_few_are_off",state="held"}', values: 6x3}
      - {series: 'holdfast_sessions{instance="a_few_are_off",state="live"}', values: 44x3}
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="firewalled",alertname="HoldfastSessionsHeld"}', value: 1}
  - name: a short restart and a long one, while an absent terminal keeps an old recovery open
    interval: 10s
    input_series:
      - {series: 'holdfast_recovery_seconds{instance="short"}', values: 20+10x6}
      - {series: 'holdfast_unattended_sessions{instance="short"}', values: 0x5 51}
      - {series: 'holdfast_sessions{instance="short",state="held"}', values: 1x5 51}
      - {series: 'holdfast_sessions{instance="short",state="live"}', values: 50x5 0}
      - {series: 'holdfast_recovery_seconds{instance="long"}', values: 20+10x6}
      - {series: 'holdfast_unattended_sessions{instance="long"}', values: 0x4 51 51}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HoldfastSessionsHeld",alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{instance="long"}', value: 1}
