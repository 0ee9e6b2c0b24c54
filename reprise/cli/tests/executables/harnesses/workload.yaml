# Says that all is set up, and then leaves the work to its test commands.
services:
  workload:
    image: store
    command:
      - sh
      - -c
      - echo '{"antithesis_setup":{"status":"complete"}}' >>$$ANTITHESIS_OUTPUT_DIR/sdk.jsonl; sleep infinity
    environment: { CHECK: "true" }
    volumes: [./tests:/opt/antithesis/test/v1/main:ro]
