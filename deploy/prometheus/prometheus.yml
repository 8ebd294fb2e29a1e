# List every node's `admin_listen`. The rules and the dashboard expect one cluster, as the job `halyard`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: halyard
    static_configs:
      - targets: ["127.0.0.1:9400"]
