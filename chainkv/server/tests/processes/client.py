"""What a user of redis-py does. Takes a port, and optionally a protocol version."""

import sys

import redis

options = {"protocol": int(sys.argv[2])} if sys.argv[2:] else {}
store = redis.Redis(port=int(sys.argv[1]), **options)


def fails(words, action):
    try:
        action()
    except redis.ResponseError as error:
        return words in str(error)


assert store.ping() and store.info()["serving"] == 1
store.delete("k", "n", "a", "b")
assert store.set("k", "1", xx=True) is None and store.set("k", "1", nx=True)
assert store.set("k", "2", nx=True) is None and store.set("k", b"\r\n\0", xx=True)
assert not store.execute_command("SET", "k", "3", "IFEQ", "1")
assert store.execute_command("SET", "k", "3", "IFEQ", b"\r\n\0") and store.get("k") == b"3"
assert store.incr("n") == 1 and store.incrby("n", 9) == 10 and store.decrby("n", 3) == 7
assert fails("overflow", lambda: store.incrby("n", 2**63 - 1)) and store.get("n") == b"7"
assert fails("overflow", lambda: store.decrby("n", -(2**63)))
assert fails("not an integer", lambda: store.incrby("n", 2**63))
assert store.mset({"a": 10, "b": 0}) and store.execute_command("TRANSFER", "a", "b", 4, "ID", "rent") == 1
assert store.mget("a", "nobody", "b") == [b"6", None, b"4"] and store.exists("a", "nobody") == 1

# By default a pipeline is a transaction.
assert store.pipeline().set("a", 1).incr("a").get("a").execute() == [True, 2, b"2"]
assert fails("unknown command", store.pipeline().set("a", 9).lpush("list", 1).execute)
assert store.get("a") == b"2" and {b"a", b"b", b"k", b"n"} <= set(store.scan_iter())

pipeline = store.pipeline(transaction=False)
for _ in range(20_000):
    pipeline.incr("n")
assert pipeline.execute() == list(range(8, 20_008))
assert store.delete("a", "b", "nobody") == 2
