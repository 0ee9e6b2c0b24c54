"""Clients of the Redis protocol, which record all that they send and get back."""

import contextlib
import itertools
import socket
import ssl
import threading
from collections import defaultdict

from trial import wait_for

CLOSED, SILENT = "closed", "silent"
IN_DOUBT = "UNKNOWN", CLOSED, SILENT


def encode(*words):
    words = [it if isinstance(it, bytes) else str(it).encode() for it in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in words)


class Client:
    def __init__(self, t, port, authority=None, patience=60):
        self.t, self.port = t, port
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=patience)
        if authority:
            context = ssl.create_default_context(cafile=authority)
            self.socket = context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.stream = self.socket.makefile("rb")

    def send(self, data):
        self.t.record(to=self.port, sent=data[:120], bytes=len(data))
        with contextlib.suppress(OSError):
            self.socket.sendall(data)

    def parse(self):
        line = self.stream.readline()
        kind, text = line[:1], line[1:-2].decode(errors="replace")
        match kind:
            case b"":
                return CLOSED
            case b"+":
                return text
            case b"-":
                return text.split()[0]  # Only an error's first word is promised.
            case b":":
                return int(text)
            case b"$" | b"*" | b"_" if text in ("-1", ""):
                return None
            case b"$" | b"=":
                return self.stream.read(int(text) + 2)[:-2]
            case b"*":
                return [self.parse() for _ in range(int(text))]
            case b"%":
                return {self.parse(): self.parse() for _ in range(int(text))}
        raise ValueError(f"not a reply: {line!r}")

    def reply(self):
        try:
            reply = self.parse()
        except TimeoutError:
            reply = SILENT
        except OSError:
            reply = CLOSED
        self.t.record(to=self.port, got=f"{reply!r:.120}")
        return reply

    def __call__(self, *words):
        self.send(encode(*words))
        return self.reply()


class Writers:
    """Clients that write fresh keys through every node, and remember what became of each."""

    def __init__(self, t, connect):
        self.t, self.connect, self.outcomes, self.stopping = t, connect, {}, threading.Event()
        self.is_paused = False
        self.threads = [threading.Thread(target=self.write, args=[it]) for it in range(5)]
        t.cleanup.callback(self.stop)
        for thread in self.threads:
            thread.start()

    def write(self, node):
        client = None
        for nth in itertools.count():
            if self.stopping.wait(0.01):
                return
            if self.is_paused:
                continue
            try:
                client = client or self.connect(node)
            except OSError:
                continue
            try:
                outcome = self.turn(client, node, nth)
            except ValueError as error:
                # Raised on this thread, it would only end one writer, and the check would hold.
                outcome = CLOSED
                self.t.require(False, f"node {node}: {error}")
            client = None if outcome in (CLOSED, SILENT) else client

    def turn(self, client, node, nth):
        key = f"{node}:{nth}:"
        self.outcomes[key] = outcome = client("SET", key, key * 100)
        return outcome

    def acknowledged(self):
        return list(self.outcomes.values()).count("OK")

    def progress(self):
        enough = self.acknowledged() + 300
        wait_for("writes to be acknowledged", lambda: self.acknowledged() >= enough, patience=180)

    @contextlib.contextmanager
    def paused(self):
        self.is_paused = True
        yield
        self.is_paused = False

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def judge(self):
        """Every acknowledged write is there, and no refused one."""
        self.stop()
        client = self.connect(0)
        self.t.same("wrong keys", self.wrong(client), [])
        self.t.note(f"{self.acknowledged()} of {len(self.outcomes)} writes acknowledged")
        lost = next(key for key, outcome in self.outcomes.items() if outcome == "OK")
        wait_for("a deletion", lambda: client("DEL", lost) in (0, 1))
        self.t.require((lost, "OK") in self.wrong(client), "the judge missed a lost write")

    def wrong(self, client):
        keys, wrong = list(self.outcomes), []
        for first in range(0, len(keys), 200):
            some = keys[first : first + 200]
            found = wait_for("a read", lambda: isinstance(it := client("MGET", *some), list) and it)
            for key, value in zip(some, found, strict=True):
                written, outcome = (key * 100).encode(), self.outcomes[key]
                allowed = [written] * (outcome in ("OK", *IN_DOUBT))
                allowed += [None] * (outcome in ("UNAVAILABLE", *IN_DOUBT))
                wrong += [(key, outcome)] * (value not in allowed)
        return wrong


class Rewriters(Writers):
    """Each also overwrites and deletes 101 keys of its own, reading each one first."""

    def __init__(self, t, connect):
        self.settled, self.in_doubt = {}, defaultdict(list)
        super().__init__(t, connect)

    def turn(self, client, node, nth):
        key = f"{node}:again:{nth % 101}"
        self.check(key, client("GET", key))
        value = None if nth % 3 == 0 else b"%d:" % nth * 50
        outcome = client("SET", key, value) if value else client("DEL", key)
        if outcome in ("OK", 0, 1):
            self.settled[key] = value
        elif outcome in IN_DOUBT:
            # It may take effect at any later time.
            self.in_doubt[key].append(value)
        return outcome if outcome in (CLOSED, SILENT) else super().turn(client, node, nth)

    def check(self, key, found):
        """Whether that was an answer. If so, it must be a right one."""
        if isinstance(found, str):
            return False
        allowed = [self.settled.get(key), *self.in_doubt[key]]
        self.t.require(found in allowed, f"{key} holds {found!r:.20}, not {allowed[0]!r:.20}")
        return True

    def judge(self):
        super().judge()
        client = self.connect(0)
        for key in self.settled:
            wait_for("a read", lambda: self.check(key, client("GET", key)))
