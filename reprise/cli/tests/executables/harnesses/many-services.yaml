# As Filecoin's harness: over 16 machines, profiles, and shared folders within each other.
x-peer: &peer
  image: store
  command: sh -c 'echo >/configs/$$HOSTNAME; exec /guest serve 0.0.0.0:80'
  volumes: [./shared/configs:/configs]
services:
  peer: { <<: *peer, deploy: { replicas: 16 } }
  extra: { <<: *peer, profiles: [full] }
  left-out: { image: missing, profiles: [other] }
  client:
    extends: { file: workload.yaml, service: workload }
    environment:
      REQUEST: /guest once extra:80
      CHECK: test -e /shared/configs/extra -a -e /shared/configs/n16
    volumes: [./shared:/shared]
