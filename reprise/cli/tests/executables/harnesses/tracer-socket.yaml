# As Cardano's harness: a service makes the others' settings, and all talk to a tracer's Unix socket.
x-node: &node
  image: store
  restart: always
  depends_on: { configurator: { condition: service_completed_successfully } }
services:
  configurator:
    image: store
    command: sh -c 'echo producer >/made/role; echo key >/made/key'
    volumes: [settings:/made]
  tracer:
    image: store
    command: /guest serve /opt/tracer/socket
    labels: { com.antithesis.exclude_from_faults: "network,kill,pause,stop" }
    volumes: [tracer:/opt/tracer]
    tmpfs: [/tmp]
  producer:
    <<: *node
    hostname: producer.example
    command: sh -c 'test $$(cat /settings/role) = producer && exec /guest ask /tracer/socket tracer'
    volumes: [settings:/settings:ro, tracer:/tracer]
  relay:
    <<: *node
    command: sh -c 'test "$$(cat /settings/role /settings/key)" = relaykey && exec /guest serve /state/socket'
    volumes: [settings:/settings:ro, ./role:/settings/role:ro, state:/state]
  client:
    extends: { file: workload.yaml, service: workload }
    environment: [REQUEST=/guest once /state/socket]
    volumes_from: [relay:ro]
volumes: { settings: , state: , tracer: }
