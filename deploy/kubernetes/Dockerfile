# From the repository's root: docker build -f deploy/kubernetes/Dockerfile -t reprise .
FROM rust:1.95-bookworm AS compile
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package reprise-cli

# Builds are static and arrive from the farm, so neither a coordinator nor a worker needs a compiler.
FROM debian:bookworm-slim
COPY --from=compile /source/target/release/reprise /usr/local/bin/reprise
USER 10001:10001
ENTRYPOINT ["reprise"]
