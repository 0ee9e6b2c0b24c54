"""Five real chainkv processes, set up in each of the two ways that the operator's guide gives."""

import contextlib
import itertools
import json
import socket

from resp import Client
from trial import PROGRAMS, wait_for

CHAINKV = PROGRAMS / "chainkv"
FIRST_PORTS = itertools.count(23000, 20)
# So that checkpoints, trims and snapshots come every few seconds.
SMALL = ["checkpoint_bytes=131072", "segment_bytes=65536", "log_retain_bytes=65536"]


def is_whole(status):
    """Whether the answer of `status --json` has all five serving as members of one chain."""
    nodes = [it.get("status") or {} for it in status["nodes"]]
    chains = {it.get("chain", "") if it.get("serving") == "1" else "" for it in nodes}
    return (
        len(chains) == 1
        and chains.pop().count(">") == 4
        and all(it["voter"] == "1" for it in nodes)
    )


def await_whole(t, ask):
    def is_over():
        code, status = ask()
        t.require(
            code != 0 or is_whole(status), "status exits with 0 while a node is out of the chain"
        )
        t.require(code == 0 or not is_whole(status), f"status exits with {code} for a whole chain")
        return is_whole(status)

    wait_for("a chain of five", is_over, patience=180)


def free_ports():
    """The first of twenty that are free, below those that the kernel gives to clients."""
    for first in FIRST_PORTS:
        with contextlib.suppress(OSError):
            for port in range(first, first + 20):
                socket.create_server(("", port)).close()
            return first


class Cluster:
    """Made by `chainkv cluster`."""

    def __init__(self, t, *settings):
        self.t, self.port, self.folder = t, free_ports(), t.directory / "cluster"
        self.settings = [f"--set={it}" for it in settings]
        self.start()

    def start(self):
        words = ["cluster", "--dir", self.folder, "--port", self.port, "--json", *self.settings]
        self.process = self.t.start(CHAINKV, *words)
        self.said = self.process.ready()

    def client(self, node=0, **options):
        return Client(self.t, self.port + node, **options)

    def pid(self, node):
        return int((self.folder / f"node{node}.pid").read_text())

    def status(self):
        asked = self.t.start(CHAINKV, "status", "--port", self.port, "--json")
        return asked.wait(), json.loads(asked.stdout())

    def await_all(self):
        await_whole(self.t, self.status)


class Machines:
    """Five nodes as `chainkv init` sets them up, with TLS and a password."""

    def __init__(self, t, *settings, program=CHAINKV, sizes=SMALL):
        self.program = program
        first, self.t, self.nodes = free_ports(), t, {}
        self.ports, self.spare = [first + 2 * it for it in range(5)], first + 10
        self.environments = [{} for _ in range(5)]
        words = ["init", "--dir=orders", "--cluster=orders"]
        words += [f"--set={it}" for it in (*sizes, *settings)]
        t.same("init", t.start(CHAINKV, *words, *self.addresses()).wait(), 0)
        self.folder = t.directory / "orders"
        self.authority = self.folder / "client/authority.crt"
        self.password = (self.folder / "client/password").read_text().strip()

    def addresses(self):
        return [f"127.0.0.1:{it}" for it in self.ports]

    def serve(self, node):
        file = self.folder / f"node{node}/node.toml"
        self.nodes[node] = self.t.start(self.program, "serve", file, env=self.environments[node])

    def found(self):
        for node in range(5):
            self.serve(node)
        self.recover()

    def operate(self, *words):
        credentials = {"CHAINKV_CREDENTIALS": self.folder / "operator"}
        process = self.t.start(CHAINKV, *words, *self.addresses(), env=credentials)
        return process.wait(), process.stdout()

    def status(self):
        code, text = self.operate("status", "--json")
        return code, json.loads(text)

    def await_all(self):
        await_whole(self.t, self.status)

    def recover(self):
        for node in self.nodes.values():
            wait_for("a node to boot", lambda: "booted" in node.stderr() or not node.is_running())
        self.t.same("recover, unconfirmed", self.operate("recover")[0] == 0, False)
        self.t.same("status", self.status()[0], 1)
        has_data = any(
            it["status"]["last_index"] != "0"
            for it in self.status()[1]["nodes"]
            if it.get("status")
        )
        code, text = self.operate("recover", "--yes")
        self.t.same(
            "recover, and whether it warns of no data", (code, "NO DATA" in text), (0, not has_data)
        )

    def client(self, node):
        client = Client(self.t, self.ports[node], self.authority)
        client("AUTH", self.password)
        return client
