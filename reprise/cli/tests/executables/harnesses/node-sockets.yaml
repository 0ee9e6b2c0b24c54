# As Bitcoin Core's harness: an image that the file builds, and a Unix socket in each node's folder.
name: coin
include: [more/nodes.yaml]
services:
  client:
    extends: { file: workload.yaml, service: workload }
    environment: [REQUEST=/guest once /node/socket]
    volumes: [./more/node:/node]
