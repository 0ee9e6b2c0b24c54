# As Formance's harness: servers that no fault may strike, a job that runs once, and an image's digest.
services:
  objects:
    image: store:latest@sha256:0123
    command: sh -c 'mkdir /started || kill -ABRT $$$$; exec /guest serve 0.0.0.0:80'
    annotations: { com.antithesis.exclude.faults: all }
  make-bucket:
    image: store
    depends_on: [objects]
    command: sh -c 'until /guest once objects:80; do sleep 0.1; done; mkdir /made || kill -ABRT $$$$'
  ledger:
    image: store
    command: /guest serve 0.0.0.0:80
    restart: unless-stopped
  client:
    extends: { file: workload.yaml, service: workload }
    environment: [REQUEST=/guest once ledger:80, CHECK=/guest once objects:80]
