# As Graft's harness: a hook makes the object store's bucket.
services:
  objects:
    image: store
    command: /guest serve 0.0.0.0:80
    post_start: [{ user: root, command: mkdir /data/bucket }]
    pre_stop: [{ command: "sh -c 'echo >/data/stopped'" }]
    healthcheck: { test: test -d /data/bucket }
    volumes: [objects:/data]
  client:
    extends: { file: workload.yaml, service: workload }
    environment: [REQUEST=/guest once objects:80]
volumes:
  objects:
