"""What docs/chainkv-operating.md tells an operator. Clients write throughout each procedure."""

import json
import re
import shutil
import signal
import ssl
import time
import urllib.error
import urllib.request

from clusters import CHAINKV, SMALL, Cluster, Machines, free_ports
from disks import SmallDisk
from resp import CLOSED, Client, Writers
from trial import ROOT, is_alive, promise, send, wait_for


@promise
def one_machine(t):
    """`cluster` says where it serves, restarts a node that dies, stops them all, and keeps its data."""
    cluster = Cluster(t, *SMALL)
    t.same(
        "addresses",
        cluster.said["addresses"],
        [f"127.0.0.1:{cluster.port + it}" for it in range(5)],
    )
    t.same("pids", cluster.said["pids"], [cluster.pid(it) for it in range(5)])
    t.same("a first read", [cluster.client(it)("GET", "a") for it in range(5)], [None] * 5)
    writers = Writers(t, cluster.client)
    for folder, port in (cluster.folder, free_ports()), (t.directory / "other", cluster.port):
        t.same(
            "a second cluster",
            t.start(CHAINKV, "cluster", "--dir", folder, "--port", port).wait(60),
            2,
        )
    for nodes in [0], [3, 4], range(5):
        writers.progress()
        for pid in (killed := [cluster.pid(it) for it in nodes]):
            send(pid, signal.SIGKILL)
        wait_for("new processes", lambda: not set(killed) & {cluster.pid(it) for it in nodes})
        cluster.await_all()
    for number in signal.SIGTERM, signal.SIGKILL:
        writers.progress()
        pids = [cluster.pid(it) for it in range(5)]
        cluster.process.signal(number)
        t.same("exit status", cluster.process.wait(), 0 if number == signal.SIGTERM else -number)
        wait_for("the nodes to end", lambda: not any(map(is_alive, pids)), patience=30)
        cluster.start()
    writers.progress()
    writers.judge()
    for line in (cluster.folder / "node0.log").read_text().splitlines():
        t.require({"time", "level", "node", "pid", "message"} <= json.loads(line).keys(), line)

    cluster.process.signal(signal.SIGTERM)
    cluster.process.wait()
    for node in range(4):
        shutil.rmtree(cluster.folder / f"node{node}")
    again = t.start(CHAINKV, "cluster", "--dir", cluster.folder, "--port", cluster.port, "--json")
    time.sleep(8)
    t.same(
        "with four blank disks, serving",
        (again.is_running(), cluster.status()[1]["serving"]),
        (True, 0),
    )


@promise
def full_disks(t):
    """A node whose disk is full exits, and rejoins when there is room. No write is lost."""
    disks = [SmallDisk(t, f"cluster/node{it}", 96) for it in range(5)]
    cluster = Cluster(t, *SMALL)
    writers = Writers(t, cluster.client)
    for nodes in [0], [3, 4], range(5):
        writers.progress()
        before = {cluster.pid(it) for it in nodes}
        for node in nodes:
            disks[node].fill()
        wait_for("a node to exit", lambda: not all(map(is_alive, before)), patience=60)
        if len(nodes) < 3:
            writers.progress()
        else:
            time.sleep(5)
        for node in nodes:
            disks[node].free()
        cluster.await_all()
    writers.progress()
    writers.judge()
    t.same("files set aside", list(cluster.folder.glob("node*/aside*")), [])


@promise
def five_machines(t):
    """A machine can be replaced or moved, and one surviving replica is enough to recover from."""
    five = Machines(t)
    five.found()
    writers = Writers(t, five.client)
    writers.progress()

    five.nodes[1].kill_all()
    shutil.rmtree(five.folder / "node1/data")
    five.ports[1] = five.spare
    t.same(
        "relocate", t.start(CHAINKV, "relocate", 1, five.addresses()[1], "--dir=orders").wait(), 0
    )
    five.serve(1)
    five.await_all()
    writers.progress()

    five.nodes[2].kill_all()
    state = five.folder / "node2/data/state"
    state.write_bytes(bytes(it ^ 1 for it in state.read_bytes()))
    five.serve(2)
    wait_for("the damaged files to be set aside", lambda: list(state.parent.glob("aside.*")), 60)
    five.await_all()
    writers.progress()

    for node in range(5):
        five.nodes[node].kill_all()
        if node != 2:
            shutil.rmtree(five.folder / f"node{node}/data")
    for node in 0, 1, 2:
        five.serve(node)
    five.recover()
    writers.progress()
    five.serve(3)
    five.serve(4)
    five.await_all()
    writers.progress()
    writers.judge()


@promise
def closed_to_strangers(t):
    """Nothing is open without TLS and a secret, and a node refuses a directory that is not its own."""
    five = Machines(t)
    five.found()
    token = (five.folder / "client/metrics-token").read_text().strip()
    idle = Client(t, five.ports[0], five.authority)
    for words in ["GET", "a"], ["SET", "a", 1], ["INFO"], ["MULTI"], ["HELLO", 3]:
        t.same(words, Client(t, five.ports[0], five.authority)(*words), "NOAUTH")
    for guess in "", five.password[:-1], five.password + "x", token:
        client = Client(t, five.ports[0], five.authority)
        t.same("a wrong password", client("AUTH", guess), "WRONGPASS")
        t.require(client("GET", "a") in ("NOAUTH", CLOSED), "a wrong password opened the store")
    client = Client(t, five.ports[0], five.authority)
    t.same("a 17th command", [client("GET", "a") for _ in range(18)][-1], CLOSED)
    plain = Client(t, five.ports[0])
    plain.send(b"PING\r\n")
    t.require(b"PONG" not in plain.stream.read(), "it answers in plain text")
    for port, version in (five.ports[0], "-tls1_2"), (five.ports[0] + 1, "-tls1_3"):
        openssl = t.start(
            "openssl", "s_client", "-ign_eof", version, "-connect", f"127.0.0.1:{port}"
        )
        t.require(
            openssl.wait(60) != 0 and "alert" in openssl.stderr(),
            f"{port} took {version} and no certificate",
        )

    def metrics(secret):
        request = urllib.request.Request(
            f"https://{five.addresses()[0]}/metrics", headers={"authorization": f"Bearer {secret}"}
        )
        try:
            context = ssl.create_default_context(cafile=five.authority)
            return urllib.request.urlopen(request, context=context).read().decode()
        except urllib.error.HTTPError as error:
            return error.code

    t.same("metrics without the token", metrics(token[:-1]), 401)
    for name in set(re.findall(r"chainkv_\w+", (ROOT / "docs/chainkv-operating.md").read_text())):
        t.require(f"# TYPE {name} " in metrics(token), f"there is no metric {name}")

    five.nodes[4].kill_all()
    five.nodes[3].kill_all()
    file = five.folder / "node4/node.toml"
    text = file.read_text()
    for what, wrong in [
        ("a directory in use", text.replace('"data"', '"../node0/data"')),
        ("another node's directory", text.replace('"data"', '"../node3/data"')),
        ("a port in use", text.replace(five.addresses()[4], five.addresses()[0])),
        ("an unknown setting", text + "nonsense = 1\n"),
        (
            "no TLS beyond loopback",
            f'cluster = "orders"\nnode = 4\ndirectory = "data"\nlisten = "0.0.0.0:{five.spare}"',
        ),
        (
            "another cluster's directory",
            f'cluster = "other"\nnode = 4\ndirectory = "data"\nlisten = "127.0.0.1:{five.spare}"\n'
            f'peer_listen = "127.0.0.1:{five.spare + 1}"',
        ),
    ]:
        file.write_text(wrong)
        t.same(what, t.start(CHAINKV, "serve", file).wait(60), 2)
    t.same("files set aside", list(five.folder.glob("node*/data/aside*")), [])
    t.same("a silent stranger", [idle.reply(), idle.reply()][-1], CLOSED)
