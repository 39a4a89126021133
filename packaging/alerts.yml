# Prometheus alert rules for Holdfast. They expect the daemons to be scraped as job "holdfast".
groups:
  - name: holdfast
    # The default is a minute, by which a hold time may have ended.
    interval: 5s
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
        # A few resumes may fail for good, since their terminals cannot be reached.
        # Those keep an earlier recovery open, so its age alone is not enough.
        expr: >
          holdfast_recovery_seconds > 10
          and (holdfast_unattended_sessions > 0
          or sum without (state) (holdfast_sessions{state="held"})
          > 2 + sum without (state) (holdfast_sessions{state=~"live|held"}) / 10)
          and (holdfast_unattended_sessions offset 10s > 0
          or sum without (state) (holdfast_sessions{state="held"} offset 10s)
          > 2 + sum without (state) (holdfast_sessions{state=~"live|held"} offset 10s) / 10)
        labels: {severity: critical}
        annotations:
          summary: Sessions of {{ $labels.service }} have been held for over 10 s.
          action: |
            Start the gateway on its usual store, and follow it with `holdfast watch`.
            If it runs, `holdfast check` shows a firewall rule that stops its resumes.
            If that will take longer than the hold time, run `holdfast hold --seconds 600` now.

      - alert: HoldfastSessionsLost
        # increase() misses what a new daemon has counted before its first scrape.
        expr: >
          (increase(holdfast_resets_total[5m]) > 0
          or holdfast_resets_total > 0 and on (job, instance) holdfast_uptime_seconds < 300)
          and holdfast_resets_total{reason!~"reset_by_peer|timed_out|reset_by_operator",
          reason!~"aborted|message_too_long|bad_message|handler_failed|over_limit|tls_failed",
          reason!="abandoned"}
        labels: {severity: critical}
        annotations:
          summary: Sessions of {{ $labels.service }} were reset as {{ $labels.reason }}.
          action: |
            `holdfast resets --last 20` names the peers and explains the reason.
            stale_store, input_behind, input_ahead, output_missing: check that the gateway has the right store.
            no_record: find what deletes or changes the files beside the daemon's socket.
            filter_bypassed: find what detaches BPF programs on this host.

      - alert: HoldfastResetsSurged
        expr: >
          sum without (reason) (increase(holdfast_resets_total{reason!="reset_by_operator"}[2m]))
          > 10 + sum without (state) (holdfast_sessions{state!="ended"}) / 20
        labels: {severity: critical}
        annotations:
          summary: Over a twentieth of the sessions of {{ $labels.service }} on {{ $labels.instance }} were reset in two minutes.
          action: |
            Stop any rollout. `holdfast resets --last 20` gives the causes.
            reset_by_peer: terminals gave up, and `holdfast why PEER` says what they waited for.
            Any other cause after an upgrade: run `gateway-switch --back`.

      - alert: HoldfastSessionsFell
        expr: >
          sum without (state) (holdfast_sessions{state!="ended"})
          < 0.8 * sum without (state) (holdfast_sessions{state!="ended"} offset 1m) - 10
          unless holdfast_drain_sessions_left
        labels: {severity: warning}
        annotations:
          summary: A fifth of the sessions of {{ $labels.service }} on {{ $labels.instance }} ended in a minute.
          action: |
            If `holdfast resets` lists none, they were closed in order, by the gateway or by their peers.

      - alert: HoldfastRestartingOften
        expr: increase(holdfast_restarts_total[5m]) > 5
        labels: {severity: critical}
        annotations:
          summary: The gateway of {{ $labels.service }} on {{ $labels.instance }} keeps restarting.
          action: |
            Terminals stall each time. Read the gateway's log, and roll back a new release.

      - alert: HoldfastInputUnhandled
        expr: holdfast_oldest_unhandled_seconds > 5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Messages to {{ $labels.service }} on {{ $labels.instance }} wait over 5 s for the application.
          action: |
            A step hangs, or the application is overloaded. Look at what it calls, such as its database.
            A restart loses nothing, and delivers the messages again.

      - alert: HoldfastGatewayFrozen
        expr: >
          holdfast_loop_silent_seconds > 5
          or holdfast_disconnected_owners > 0 and holdfast_disconnected_owners offset 15s > 0
        labels: {severity: critical}
        annotations:
          summary: A worker of {{ $labels.service }} on {{ $labels.instance }} has not run for over 5 s.
          action: |
            It is stopped, starved, or stuck in a callback. The daemon's log names the process. Kill it.

      - alert: HoldfastDiskStalled
        expr: holdfast_sync_wait_seconds - holdfast_loop_silent_seconds > 5 or holdfast_full_disk_stores > 0
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.service }} on {{ $labels.instance }} is full, or has not finished a sync for over 5 s.
          action: |
            Sessions wait, and nothing is lost. Make room, or mend the disk. A restart does not help.

      - alert: HoldfastStallingOften
        expr: increase(holdfast_stalls_total[10m]) > 3
        labels: {severity: warning}
        annotations:
          summary: Terminals of {{ $labels.service }} on {{ $labels.instance }} keep waiting over 1 s ({{ $labels.cause }}).
          action: |
            `holdfast why PEER` lists each stall, with its process and its length.

      - alert: HoldfastUpstreamDown
        expr: holdfast_upstream_links{state="down"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A link from {{ $labels.service }} on {{ $labels.instance }} to {{ $labels.upstream }} is down.
          action: |
            The gateway keeps dialling, and its log has the error.

      - alert: HoldfastEventsSetAside
        expr: holdfast_events_set_aside > 0 or holdfast_paused_record_readers > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The application of {{ $labels.service }} on {{ $labels.instance }} keeps failing on some events or records.
          action: |
            Its log names them. If that began with an upgrade, run `gateway-switch --back`.

      - alert: HoldfastMessagesUndelivered
        expr: holdfast_undelivered_messages > 0
        labels: {severity: warning}
        annotations:
          summary: Messages to {{ $labels.service }} on {{ $labels.instance }} were acknowledged and could not be handled.
          action: |
            They are rows under holdfast/undelivered/ in the store. Have a person settle each.

      - alert: HoldfastNearALimit
        expr: holdfast_memory_ratio > 0.8 or holdfast_record_backlog_ratio > 0.8 or holdfast_loop_load_ratio > 0.9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A worker of {{ $labels.service }} on {{ $labels.instance }} is near its limit of memory, records or time.
          action: |
            `holdfast status` shows which. At max_memory the largest sessions are reset, and at
            max_record_backlog all sessions wait for the back end. A busy loop needs more workers.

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
            disk. The gateway then makes the copy again. A restart does so too, and loses no session.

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
