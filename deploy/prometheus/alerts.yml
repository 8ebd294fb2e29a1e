# The thresholds are starting points. `promtool test rules alerts.test.yml` checks the rules.
groups:
  - name: halyard
    rules:
      - alert: HalyardScrapeFailing
        expr: up{job="halyard"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes. See `halyard admin status`."

      - alert: HalyardLogUnavailable
        # A leader that has lost its majority still says that it leads, so this asks the readers.
        expr: min(halyard_feed_stalled) == 1 or absent(halyard_feed_stalled)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node can follow the log, so nothing is written or synced. A majority of the log's nodes must be up."

      - alert: HalyardOutOfTouchWithLog
        expr: halyard_feed_stalled == 1 or halyard_joined == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the log, and serves no client."

      - alert: HalyardGroupHasNoLeader
        expr: halyard_replicas_leaderless > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} know no leader. Writes to their rooms and accounts may fail."

      - alert: HalyardPartitionsWithoutMajority
        expr: max(halyard_partitions_without_majority) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions have lost most of their replicas, and take no writes."

      - alert: HalyardNodeDown
        expr: halyard_map_nodes{state="down"} > 0 and on (instance) halyard_log_leader == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes send no heartbeat. Start them, or replace them as the runbook says."

      - alert: HalyardZoneCannotBeLost
        expr: halyard_map_needed_zones > 0 and on (instance) halyard_log_leader == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} zones are single points of failure. `halyard admin status` says which, and why."

      - alert: HalyardReplicaNotReady
        expr: halyard_replicas{phase!="ready"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are {{ $labels.phase }}. `halyard admin status` says for whom they wait."

      - alert: HalyardLeadersFlapping
        expr: sum by (instance) (increase(halyard_replica_leaderships_total[10m])) > 5 * sum by (instance) (halyard_replicas)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps winning and losing elections. Look at its disk and its network."

      - alert: HalyardDiskFull
        expr: halyard_disk_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no room, and takes no writes."

      - alert: HalyardDiskFilling
        expr: predict_linear(halyard_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within a day."

      - alert: HalyardErasureOverdue
        expr: halyard_erasure_overdue_hours > 24
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Redacted text may outlast seven days on {{ $labels.instance }}. Its disk probably lacks room for a rewrite."

      - alert: HalyardHeldBack
        expr: halyard_held_back > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The cluster reaches no other server, bridge or push gateway. `halyard admin status` says why."

      - alert: HalyardArchiveBehind
        expr: halyard_archive_lag_seconds > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The archive lacks {{ $value | humanizeDuration }} of writes. `halyard admin status` says why."

      - alert: HalyardArchiveNotExpiring
        expr: halyard_archive_expiry_failing > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Erased data may stay in the archive for longer than promised. `halyard admin status` says why."

      - alert: HalyardDiskSetAside
        expr: halyard_disk_set_aside_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found its database damaged, and rebuilds it from the others. Check the hardware."

      - alert: HalyardDiskSlow
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(halyard_disk_sync_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Syncs on {{ $labels.instance }} are slow, and every write waits for one."

      - alert: HalyardWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(halyard_partition_command_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One write in a hundred takes over a second to be committed."

      - alert: HalyardLogLag
        expr: histogram_quantile(0.9, sum by (le, instance) (rate(halyard_feed_lag_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is more than half a second behind the log."

      - alert: HalyardWakesSlow
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(halyard_sync_wake_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is slow to fetch commits and wake the waiting syncs."

      - alert: HalyardFallingOffLog
        expr: increase(halyard_feed_restarts_total[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps falling too far behind the log, and reloads its users each time."

      - alert: HalyardRefusingRequests
        expr: sum(rate(halyard_refusals_total{status="503"}[5m])) > 0.1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Clients are being told to try again later."

      - alert: HalyardStoreOverloaded
        expr: rate(halyard_partition_overloaded_total[5m]) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The queues on {{ $labels.instance }} are full. Add store nodes, or find the busy room."

      - alert: HalyardMixedReleases
        expr: count(count by (version) (halyard_build_info)) > 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "Nodes have run different releases for a day. Finish the upgrade, or go back."

      - alert: HalyardFinalizePending
        expr: min(halyard_build_format) > max(halyard_cluster_format)
        for: 1h
        labels: { severity: info }
        annotations:
          summary: "Every node runs the new release. Once you trust it, run `halyard admin finalize`."

      - alert: HalyardOldSecretAdmitted
        expr: halyard_cluster_secrets > 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} still accepts the old secret. Run `halyard admin secret drop-old`, and copy cluster.key there."

      - alert: HalyardFederationDropping
        expr: increase(halyard_federation_payloads_dropped_total[1h]) > 0
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} set aside what another homeserver would not take."

      - alert: HalyardBridgeDown
        expr: >
          sum by (bridge) (increase(halyard_bridge_transactions_total{outcome="failed"}[5m])) > 0
          unless sum by (bridge) (increase(halyard_bridge_transactions_total{outcome="sent"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The bridge {{ $labels.bridge }} takes nothing, and its queue grows. Start it, or run `halyard admin bridges remove`."
