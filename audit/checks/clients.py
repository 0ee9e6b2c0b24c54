"""What docs/chainkv-clients.md tells a client, besides what chainkv/audit checks under faults."""

import random
import signal
import time

from clusters import Cluster
from resp import CLOSED, encode
from trial import promise, send, together

MOST, KIB = 2**63 - 1, 1024
DIALOGUE = [
    ("GET a", None),
    ("SET a 1 XX", None),
    ("SET a 1 NX", "OK"),
    ("SET a 2 NX", None),
    ("SET a 2 IFEQ 7", None),
    ("set a 2 ifeq 1", "OK"),
    ("SET none 2 IFEQ 1", None),
    ("SET a 3 EX 5", "ERR"),
    ("SET a 3 NX XX", "ERR"),
    ("SET a", "ERR"),
    ("LPUSH a 1", "ERR"),
    ("MSET b 1 c 2 b 3", "OK"),
    ("MSET b 9 c", "ERR"),
    ("MGET a b z a", [b"2", b"3", None, b"2"]),
    ("EXISTS a a z", 2),
    ("DEL c c z", 1),
    ("INCR n", 1),
    ("DECRBY n 5", -4),
    ("DECR n", -5),
    (f"SET n {MOST}", "OK"),
    ("INCR n", "ERR"),
    (f"DECRBY z {-MOST - 1}", "ERR"),
    ("SET word x", "OK"),
    ("INCR word", "ERR"),
    ("INCRBY a x", "ERR"),
    ("TRANSFER a z 3", 0),
    ("TRANSFER a z 0", "ERR"),
    ("TRANSFER a z -1", "ERR"),
    ("TRANSFER a n 1", "ERR"),
    ("TRANSFER a word 1", "ERR"),
    ("TRANSFER a a 1", 1),
    ("MGET a n z", [b"2", b"%d" % MOST, None]),
    ("TRANSFER a z 2", 1),
    ("MGET a z", [b"0", b"2"]),
    ("EXEC", "ERR"),
    ("DISCARD", "ERR"),
    ("WATCH a", "ERR"),
    ("MULTI", "OK"),
    ("INCR a", "QUEUED"),
    ("INCR word", "QUEUED"),
    ("GET a", "QUEUED"),
    ("EXEC", [1, "ERR", b"1"]),
    ("MULTI", "OK"),
    ("INCR a", "QUEUED"),
    ("NONSENSE", "ERR"),
    ("EXEC", "EXECABORT"),
    ("MULTI", "OK"),
    ("INCR a", "QUEUED"),
    ("DISCARD", "OK"),
    ("MULTI", "OK"),
    ("EXEC", []),
    ("READMODE CLOCKFREE", "OK"),
    ("GET a", b"1"),
    ("READMODE FAST", "ERR"),
    ("READMODE AUTO", "OK"),
    ("HELLO 4", "NOPROTO"),
    ("PING", "PONG"),
    ("ECHO x", b"x"),
    ("DEL a b n z word", 5),
]


@promise
def commands(t):
    """Every command answers as its table says, through any node, pipelined or not."""
    cluster = Cluster(t)
    for node in range(5):
        client = cluster.client(node)
        if node == 2:
            t.same("HELLO 3", client("HELLO", 3)[b"proto"], 3)
        for line, reply in DIALOGUE:
            t.same(line, client(*line.split()), reply)
        # The same again, all at once, and cut at random bytes.
        data, dice = b"".join(encode(*line.split()) for line, _ in DIALOGUE), random.Random(node)
        cuts = sorted(dice.sample(range(len(data)), node * 20))
        for start, end in zip([0, *cuts], [*cuts, len(data)]):
            client.send(data[start:end])
        for line, reply in DIALOGUE:
            t.same(f"pipelined {line}", client.reply(), reply)
        t.same("QUIT", [client("QUIT"), client.reply()], ["OK", CLOSED])
    client, every_byte = cluster.client(), bytes(range(256))
    t.same(
        "odd keys",
        [client("MSET", every_byte, b"", b"", every_byte), client("MGET", every_byte, b"")],
        ["OK", [b"", every_byte]],
    )
    client.send(b'SET plain text\r\nSET plain "quoted"\r\n')
    t.same("plain lines", [client.reply() for _ in range(3)], ["OK", "ERR", CLOSED])
    for program in (
        ["redis-cli", "-e", "-p", cluster.port + 3, "SET", "greeting", "hello"],
        ["redis-benchmark", "-p", cluster.port, "-n", 500, "-q", "-t", "ping,set,get,incr,mset"],
        [
            "/usr/bin/python3",
            "-c",
            f"import redis; redis.Redis(port={cluster.port})"
            ".pipeline().set('py', 1).incr('py').execute()",
        ],
    ):
        t.same(program[0], t.start(*program).wait(), 0)
    t.same("what they wrote", cluster.client()("MGET", "greeting", "py"), [b"hello", b"2"])


@promise
def limits(t):
    """All within a limit works, and all beyond it gets the listed error and has no effect."""
    cluster = Cluster(t, "connections_max=40")
    client, large = cluster.client(), b"x" * 64 * KIB

    def transaction(commands):
        client.send(encode("MULTI") + b"".join(encode(*it) for it in commands) + encode("EXEC"))
        return [client.reply() for _ in range(len(commands) + 2)][-1]

    t.same(
        "64 KiB",
        [client("SET", large, large), client("GET", large), client("SET", "v", large)],
        ["OK", large, "OK"],
    )
    t.same(
        "a byte more",
        [client("SET", large + b"x", 1), client("SET", "no", large + b"x")],
        ["ERR"] * 2,
    )
    t.same("512 keys", [client("EXISTS", *["v"] * it) for it in (512, 513)], [512, "ERR"])
    t.same("513 keys", client("MSET", *["no", 1] * 513), "ERR")
    t.same("nearly 4 MiB read", client("MGET", *["v"] * 63), [large] * 63)
    t.same("more read", client("MGET", *["v"] * 64), "ERR")
    t.same("4,096 keys", transaction([["INCR", "n"]] * 4096), list(range(1, 4097)))
    t.same("4,097 keys", transaction([["INCR", "no"]] * 4097), "EXECABORT")
    t.same("over 1 MiB", transaction([["SET", "no", large]] * 17), "EXECABORT")
    replies = transaction([["GET", "v"]] * 20 + [["INCR", "n"]])
    t.same(
        "a transaction's reads", replies[:15] + replies[17:], [large] * 15 + ["ERR"] * 3 + [4097]
    )
    t.same("nearly 1 MiB", client("MSET", *["v", large] * 15), "OK")
    t.require(client("MSET", *["no", large] * 17) == "ERR", "a request of over 1 MiB got no ERR")
    t.same("and then", client.reply(), CLOSED)
    for garbage in b"*1\r\n$-5\r\n", b"*99999999999999999999\r\n", b"*1\r\n$1\r\nxyz\r\n":
        client = cluster.client()
        client.send(garbage)
        t.same(garbage, [client.reply(), client.reply()], ["ERR", CLOSED])
    t.same("what was refused", cluster.client()("GET", "no"), None)
    crowd = [(it := cluster.client(1), it("PING")) for _ in range(45)]
    t.same("45 connections", [reply for _, reply in crowd], ["PONG"] * 40 + ["ERR"] * 5)
    slow = cluster.client(2)
    slow.send(encode("SET", "no", 1)[:-3])
    t.same("half a request", [slow.reply(), slow.reply()], ["UNAVAILABLE", CLOSED])


@promise
def without_a_chain(t):
    """With no chain, a command is still answered, and `status` exits with 1."""
    cluster = Cluster(t)
    for node in 2, 3, 4:
        send(cluster.pid(node), signal.SIGSTOP)

    def timed(words):
        client, began = cluster.client(), time.monotonic()
        return client(*words), time.monotonic() - began

    (write, read, ping), times = zip(*together(timed, [["SET", "a", 1], ["GET", "a"], ["PING"]]))
    t.note(f"answered in {max(times):.2f} s, where 4.75 is promised")
    t.require(write in ("UNKNOWN", "UNAVAILABLE"), f"SET got {write}")
    t.same("GET and PING", (read, ping), ("UNAVAILABLE", "PONG"))
    t.same("status", cluster.status()[0], 1)
    for node in 2, 3, 4:
        send(cluster.pid(node), signal.SIGCONT)
    cluster.await_all()
