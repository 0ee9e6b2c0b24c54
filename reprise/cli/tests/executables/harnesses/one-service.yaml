# As Turso's harness: one service has the database and its test commands.
services:
  workload:
    extends: { file: workload.yaml, service: workload }
    init: true
    environment:
      REQUEST: echo row >>/table
      CHECK: test -s /table
