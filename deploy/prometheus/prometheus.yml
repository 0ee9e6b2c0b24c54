global:
  scrape_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: reprise-farm
    scheme: https
    authorization:
      # From `reprise farm token create prometheus`.
      credentials_file: /etc/reprise/prometheus-token
    static_configs:
      - targets: [farm-a:7700, farm-b:7700]
  # Patroni's own metrics, on the port after PostgreSQL's.
  - job_name: reprise-database
    static_configs:
      - targets: [db-a:5433, db-b:5433, db-c:5433]
