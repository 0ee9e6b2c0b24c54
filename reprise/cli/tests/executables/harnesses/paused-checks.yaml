# As OrioleDB's harness: a database with a health check, and checks for which faults pause.
services:
  database:
    image: store
    command: /guest serve 0.0.0.0:5432
    configs: [{ source: settings, target: /etc/database.conf }]
    healthcheck: { test: [CMD, sh, -c, "test $$(cat /etc/database.conf) = fsync=on && /guest once database:5432"] }
  client:
    extends: { file: workload.yaml, service: workload }
    depends_on: { database: { condition: service_healthy } }
    links: [database:primary]
    environment:
      REQUEST: $$ANTITHESIS_FAULT_CONTROL --pause; /guest once primary:5432; $$ANTITHESIS_FAULT_CONTROL --unpause; sleep 1
configs:
  settings: { content: fsync=on }
