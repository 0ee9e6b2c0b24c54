# Redis from a container image, described by a compose file. It needs Debian's `redis-server`.
#
#     reprise hunt --system examples/compose/compose.yaml
#
# Set `appendfsync` to `no`, and the hunt finds writes that a power loss undoes.
name: compose

services:
  cache:
    image: example-redis
    command: redis-server --protected-mode no --appendonly yes --appendfsync always
    volumes:
      - data:/data

volumes:
  data:

x-reprise:
  build: ./make-image
  redis: { port: 6379 }
