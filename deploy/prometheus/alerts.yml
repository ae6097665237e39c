# docs/monitoring.md says what to do for each alert.
groups:
  - name: cedartx
    rules:
      - alert: CedartxShardUnavailable
        expr: |
          max by (job) (cedartx_shards) + 1
            - sum by (job) (max by (job, group) (cedartx_replica_serving)) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} Raft groups have no serving leader"}
      - alert: CedartxClusterDown
        expr: max by (job) (up{job=~"cedartx.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node answers"}
      - alert: CedartxDiskFull
        expr: cedartx_disk_full > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no disk space for new data, so its shards lose a replica or refuse writes"}
      - alert: CedartxCommitsFailing
        expr: |
          (
              sum by (job) (rate(cedartx_aborts_total{reason="unavailable"}[2m]))
            + sum by (job) (rate(cedartx_refusals_total{code="unavailable"}[2m]))
            + sum by (job) (rate(cedartx_unknown_outcomes_total[2m]))
          ) > 0.01 * sum by (job) (rate(cedartx_request_duration_seconds_count{request="commit"}[2m]))
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanize }} requests a second are unavailable or unknown"}
      - alert: CedartxNoTrustworthyCopy
        expr: |
          count by (job) (
            max by (job, group) (cedartx_replica_blocked_by_data_loss) == 1
            or min by (job, group) (cedartx_replica_damaged) == 1
          )
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} Raft groups have no trustworthy copy"}
      - alert: CedartxReplicasInconsistent
        expr: sum by (job) (max by (job, group) (cedartx_replica_inconsistent)) > 0
        labels: {severity: critical}
        annotations: {summary: "No majority has the same data in {{ $value }} Raft groups"}
      - alert: CedartxReplicaMismatch
        expr: sum by (job, instance) (increase(cedartx_events_total{event="replica_mismatch_found"}[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found a replica that differs from the others"}
      - alert: CedartxDamageFound
        expr: |
          # increase misses what a node counts before its first scrape.
          sum by (job, instance) (
            increase(cedartx_events_total{event=~"scrub_damage_found|replica_damaged|log_corruption_found"}[1h]) > 0
            or (
              cedartx_events_total{event=~"scrub_damage_found|replica_damaged|log_corruption_found"} > 0
              and on (job, instance) time() - process_start_time_seconds < 3600
            )
          )
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found damaged data in the last hour"}
      - alert: CedartxReplicaUnrepaired
        expr: count by (job, instance) (cedartx_replica_damaged + cedartx_replica_lost > 0)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} replicas on {{ $labels.instance }} are damaged or lost"}
      - alert: CedartxScrubOverdue
        expr: |
          max by (job, instance) (cedartx_scrub_age_seconds or cedartx_replica_comparison_age_seconds)
            > 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has finished no pass for {{ $value | humanizeDuration }}"}
      - alert: CedartxNodeDown
        expr: up{job=~"cedartx.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: CedartxLinkCut
        expr: cedartx_cut_links > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches a node only through a third one"}
      - alert: CedartxNodeSlow
        expr: |
          max_over_time(cedartx_node_slow[10m]) > 0 and avg_over_time(cedartx_node_slow[30m]) > 0.05
          # Without leaders a slow node may seem healthy. Each of up to four loops counts one eviction.
          or increase(cedartx_events_total{event="slowness_detected"}[1h]) > 5
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is far slower than its peers"}
      - alert: CedartxNodeRestarting
        expr: changes(process_start_time_seconds{job=~"cedartx.*"}[30m]) >= 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} restarted {{ $value }} times in 30 minutes"}
      - alert: CedartxReplicaRecovering
        expr: sum by (job, instance) (cedartx_replica_recovering) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} replicas on {{ $labels.instance }} cannot vote"}
      - alert: CedartxReplicaLagging
        expr: |
          # Nodes are scraped at different times, so the comparison is with an earlier commit index.
          count by (job, instance) (
            cedartx_replica_applied_index
            < on (job, group) group_left
            max by (job, group) (cedartx_replica_commit_index offset 1m)
          )
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} replicas on {{ $labels.instance }} are over a minute behind"}
      - alert: CedartxLeadersChanging
        expr: |
          sum by (job) (increase(cedartx_events_total{event="leadership_started"}[5m]))
            > max by (job) (cedartx_shards)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize }} leader changes in 5 minutes"}
      - alert: CedartxCommitLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(cedartx_request_duration_seconds_bucket{request="commit"}[5m]))) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Commit p99 is {{ $value | humanizeDuration }}"}
      - alert: CedartxOverloaded
        expr: sum by (job, instance) (rate(cedartx_refusals_total{code="overloaded"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests a second"}
      - alert: CedartxConflictsHigh
        expr: |
          sum by (job) (rate(cedartx_aborts_total{reason="conflict"}[5m]))
            > 1 + 0.2 * sum by (job) (rate(cedartx_commits_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize }} transactions a second abort with a conflict"}
      - alert: CedartxIntentsOld
        expr: max by (job, instance) (cedartx_replica_oldest_intent_age_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has held an intent for {{ $value | humanizeDuration }}"}
      - alert: CedartxClockJumped
        expr: max by (job) (cedartx_replica_unconfirmed_jump_seconds) > 600
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Timestamps jumped by {{ $value | humanizeDuration }}. Unless the cluster was down that long, correct the clocks within the hour"}
      - alert: CedartxClockDiffers
        expr: max by (job, instance) (abs(cedartx_replica_clock_lag_seconds)) > 60
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Timestamps differ from the clock of {{ $labels.instance }} by {{ $value | humanizeDuration }}"}
      - alert: CedartxFeedBehind
        expr: |
          max by (job) (cedartx_replica_feed_lag_seconds) > 600
            or max by (job) (cedartx_replica_expired_feeds) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A change feed or a continuous backup is over 10 minutes behind, or has expired"}
      - alert: CedartxBackupStale
        expr: time() - cedartx_backup_restorable_end_seconds > 300
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The continuous backup on {{ $labels.instance }} cannot restore the last 5 minutes"}
      - alert: CedartxStandbyBehind
        expr: max by (job) (cedartx_replica_standby_lag_seconds) > 300
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The standby cluster lacks the last 5 minutes of its primary"}
      - alert: CedartxDiskLow
        expr: cedartx_disk_available_bytes / cedartx_disk_size_bytes < 0.2
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than 20% of its disk left"}
      - alert: CedartxCertificateExpiring
        expr: cedartx_certificate_expiry_seconds - time() < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"}
