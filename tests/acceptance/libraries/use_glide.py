"""Uses the node at this port through Valkey's GLIDE, which first checks the server's role."""

import sys

import glide_sync as glide

port = int(sys.argv[1])
# The default of 250 ms would make the test depend on the machine's load.
options = glide.GlideClientConfiguration([glide.NodeAddress("127.0.0.1", port)], request_timeout=60_000)
store = glide.GlideClient.create(options)
store.set("stock", "5")
for _ in range(2):
    order = glide.Batch(is_atomic=True).custom_command(["ID", f"order-{port}"]).decr("stock")
    assert store.exec(order, raise_on_error=True) == ["OK", 4]
assert store.get("stock") == b"4"
