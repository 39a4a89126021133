# Prometheus alert rules for Holdfast. They expect the daemons to be scraped as job "holdfast".
groups:
  - name: holdfast
    rules:
      - alert: HoldfastDaemonDown
        expr: up{job="holdfast"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The daemon on {{ $labels.instance }} does not answer.
          action: |
            Traffic goes on, but a gateway that crashes now cannot resume its sessions.
            Read `journalctl -u holdfast`, run `holdfast check`, and start the daemon.
            It adopts the running filter and loses nothing.

      - alert: HoldfastSessionsHeld
        expr: holdfast_recovery_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: Sessions of {{ $labels.service }} have had no application for over 10 s.
          action: |
            Start the gateway on its usual store, and follow it with `holdfast watch`.
            If that will take longer than the hold time, run `holdfast hold --seconds 600` now.

      - alert: HoldfastSessionsLost
        expr: increase(holdfast_resets_total{reason!~"reset_by_peer|aborted|reset_by_operator"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Sessions of {{ $labels.service }} were reset as {{ $labels.reason }}.
          action: |
            `holdfast resets --last 20` names the peers and explains the reason.
            stale_store, input_behind, input_ahead, output_missing: check that the gateway has the right store.
            no_record: find what deletes or changes the files beside the daemon's socket.
            filter_bypassed: find what detaches BPF programs on this host.

      - alert: HoldfastNoOwner
        expr: holdfast_owners{role="active"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No application owns {{ $labels.service }} on {{ $labels.instance }}.
          action: |
            Start the gateway. If it is running, it is in plain mode or cannot reach the daemon,
            and its log says why.

      - alert: HoldfastStoreCopyFailed
        expr: holdfast_failed_store_copies > 0
        labels: {severity: critical}
        annotations:
          summary: A store of {{ $labels.service }} on {{ $labels.instance }} has only one copy left.
          action: |
            The gateway's log names the directory that has failed, and the error. Mend or replace its
            disk, and restart the gateway, which makes the copy again and loses no session.

      - alert: HoldfastSessionsUnprotected
        expr: >
          holdfast_sessions{state="unprotected"} > 0
          and ignoring (state, mode) holdfast_service_mode{mode="protect"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Sessions of {{ $labels.service }} on {{ $labels.instance }} would not survive a crash.
          action: |
            They began under a drain or a canary, or belong to a gateway that does not use the library.
            `holdfast reset --state unprotected --rate 200` makes their peers reconnect.

      - alert: HoldfastInterfaceUncovered
        expr: increase(holdfast_drops_total{reason="uncovered_interface"}[5m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Sessions on {{ $labels.instance }} are using an interface that has no filter.
          action: |
            Their packets are dropped, so they stall. `holdfast status --json` says why each
            interface is not covered. Add it to `interfaces` and reload, or correct the route.

      - alert: HoldfastCommitsStalled
        expr: holdfast_commit_lag_seconds > 2
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Input to {{ $labels.service }} waits over 2 s for its commit.
          action: |
            The application is frozen, or its disk or database is slow. Peers see a stall.
            `holdfast sessions` shows which sessions have uncommitted bytes.

      - alert: HoldfastTableFilling
        expr: holdfast_table_entries / holdfast_table_capacity > 0.85
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The session table on {{ $labels.instance }} is over 85% full.
          action: |
            Raise max_sessions and run `holdfast reload`; no session is lost.
            An ended session keeps its entry for the hold time, so churn counts too.

      - alert: HoldfastTableFull
        expr: increase(holdfast_drops_total{reason="table_full"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: New sessions are being refused on {{ $labels.instance }}.
          action: |
            Existing sessions are safe. Raise max_sessions and run `holdfast reload`.

      - alert: HoldfastInputCopyFull
        expr: increase(holdfast_filter_events_total{event="copy_full"}[10m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Uncommitted input does not fit in its copy on {{ $labels.instance }}.
          action: |
            Nothing is lost, but after a crash those sessions wait for their peers to retransmit.
            Look for slow commits first, then raise input_copy_mib and reload.

      - alert: HoldfastSelfTestFailed
        expr: holdfast_self_test_passed == 0
        labels: {severity: critical}
        annotations:
          summary: A splice did not work on {{ $labels.instance }} when the daemon started.
          action: |
            Sessions may not survive a crash. `holdfast check` shows the step that failed.
            The usual cause is a firewall that drops loopback traffic. Then restart the daemon.

      - alert: HoldfastFilterNotUpgraded
        expr: holdfast_filter_current == 0
        labels: {severity: warning}
        annotations:
          summary: The daemon on {{ $labels.instance }} is running on an earlier daemon's filter.
          action: |
            Sessions are still protected. `holdfast status` says why the new filter did not load.
            Put that right and reload, or go back to the earlier version.
