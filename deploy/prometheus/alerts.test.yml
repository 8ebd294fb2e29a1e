rule_files:
  - alerts.yml

tests:
  - name: a deposed leader's last count of down nodes is ignored
    interval: 1m
    input_series:
      - { series: 'halyard_log_leader{instance="old"}', values: 0x10 }
      - { series: 'halyard_map_nodes{instance="old", state="down"}', values: 1x10 }
      - { series: 'halyard_log_leader{instance="new"}', values: 1x10 }
      - { series: 'halyard_map_nodes{instance="new", state="down"}', values: 0x5 2x5 }
    alert_rule_test:
      - { eval_time: 5m, alertname: HalyardNodeDown }
      - eval_time: 10m
        alertname: HalyardNodeDown
        exp_alerts:
          - exp_labels: { instance: new, state: down, severity: warning }
            exp_annotations:
              summary: 2 nodes send no heartbeat. Start them, or replace them as the runbook says.

  - name: the log is unavailable once every reader is stalled, whatever its leader says
    interval: 1m
    input_series:
      - { series: 'halyard_log_leader{instance="log"}', values: 1x10 }
      - { series: 'halyard_feed_stalled{instance="a"}', values: 1x10 }
      - { series: 'halyard_feed_stalled{instance="b"}', values: 0x5 1x5 }
    alert_rule_test:
      - { eval_time: 5m, alertname: HalyardLogUnavailable }
      - eval_time: 10m
        alertname: HalyardLogUnavailable
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No node can follow the log, so nothing is written or synced. A majority of the log's nodes must be up.

  - name: a bridge is down until any sync node has reached it
    interval: 1m
    input_series:
      - { series: 'halyard_bridge_transactions_total{instance="a", bridge="irc", outcome="sent"}', values: 9x40 }
      - { series: 'halyard_bridge_transactions_total{instance="a", bridge="irc", outcome="failed"}', values: 0+1x8 8x31 }
      - { series: 'halyard_bridge_transactions_total{instance="b", bridge="irc", outcome="failed"}', values: _x9 1+1x30 }
      - { series: 'halyard_bridge_transactions_total{instance="b", bridge="irc", outcome="sent"}', values: _x25 1+1x14 }
    alert_rule_test:
      - { eval_time: 5m, alertname: HalyardBridgeDown }
      - eval_time: 15m
        alertname: HalyardBridgeDown
        exp_alerts:
          - exp_labels: { bridge: irc, severity: warning }
            exp_annotations:
              summary: The bridge irc takes nothing, and its queue grows. Start it, or run `halyard admin bridges remove`.
      - { eval_time: 30m, alertname: HalyardBridgeDown }
