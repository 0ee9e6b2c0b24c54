# As AvalancheGo's harness: each node binds, and is reached at, an address that the file gives it.
services:
  first:
    image: store
    command: /guest serve 10.0.20.3:9650
    networks: { test: { ipv4_address: 10.0.20.3 } }
  second:
    image: store
    command: /guest ask 10.0.20.3:9650 "first 10.0.20.4 10.0.20.3"
    networks: { test: { ipv4_address: 10.0.20.4 } }
  client:
    extends: { file: workload.yaml, service: workload }
    extra_hosts: ["bootstrap:10.0.20.3"]
    environment: [REQUEST=/guest once bootstrap:9650 10.0.20.129]
    networks: { test: { ipv4_address: 10.0.20.129 } }
networks:
  test: { driver: bridge, ipam: { config: [{ subnet: 10.0.20.0/24 }] } }
