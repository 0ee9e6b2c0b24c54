# Every coordinator reports the same reprise_farm_* figures, hence max() and min(), and never sum().
groups:
  - name: reprise-farm
    rules:
      - alert: FarmCanaryMissed
        expr: min(reprise_farm_canary_healthy) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A planted failure did not become a finding, so clean campaigns cannot be trusted.
      - alert: FarmCanaryOverdue
        expr: min(reprise_farm_canary_age_seconds) > 1800 and on() max(reprise_farm_workers) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: No canary has had a verdict for half an hour.
      - alert: FarmDatabaseDown
        # A failover takes under a minute.
        expr: min(reprise_coordinator_write_age_seconds) > 120
        labels: {severity: page}
        annotations:
          summary: No coordinator has written to the database for two minutes.
      - alert: FarmStalled
        expr: max(rate(reprise_farm_seeds_checked_total[10m]) + rate(reprise_farm_short_runs_total[10m])) == 0 and on() max(min_over_time(reprise_farm_campaigns_open[10m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Campaigns are waiting, and no seed or short run has had a result for a quarter of an hour.
      - alert: FarmLosingWorkers
        expr: max(increase(reprise_farm_leases_expired_total[10m])) > max(reprise_farm_cores) / 2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Workers keep falling silent while they hold leases.
      - alert: FarmWebhookFailing
        expr: min(reprise_farm_announcements_waiting) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The webhook has not taken the farm's announcements. They are kept until it does.
      - alert: FarmCoordinatorDown
        expr: up{job="reprise-farm"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: FarmDatabaseWithoutSlack
        expr: (sum(patroni_sync_standby{job="reprise-database"}) or vector(0)) < 2 and on() count(up{job="reprise-database"})
        for: 10m
        labels: {severity: page}
        annotations:
          summary: A member of the database is missing. If another restarts now, the farm stops until all three are back.
