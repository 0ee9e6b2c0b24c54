"""Nodes whose disks are slow, or hang (docs/chainkv-operating.md)."""

import contextlib
import time

from clusters import SMALL, Machines
from disks import SluggishDisk
from resp import SILENT, Rewriters
from trial import Abandoned, promise, together, wait_for


class Sluggards(Machines):
    """Five nodes under load, whose data outgrows their caches."""

    def __init__(self, t, sizes=SMALL):
        super().__init__(t, "cache_bytes=65536", sizes=sizes)
        self.disks = [SluggishDisk(t, self.folder / f"node{it}/data") for it in range(5)]
        self.environments = [it.environment for it in self.disks]
        self.found()
        self.writers = Rewriters(t, self.client)
        self.await_all()
        self.writers.progress()

    def says(self, node, field):
        return self.status()[1]["nodes"][node]["status"][field]

    def chain(self, node=0):
        """Its members, head first, as this node knows them."""
        return [int(it[1]) for it in self.says(node, "chain").split(">") if it != "none"]

    def commits_without_a_change(self, node, seconds):
        """For so long, this member stays in its epoch. Its commits go on."""
        epoch, until = self.says(node, "promised"), time.monotonic() + seconds
        while time.monotonic() < until:
            committed = self.says(node, "committed_index")
            wait_for("a commit", lambda: self.says(node, "committed_index") != committed, 30)
            self.t.same("the epoch", self.says(node, "promised"), epoch)


@promise
def all_slow(t):
    """If every disk is slow, the chain stays as it is, and writes and reads go on."""
    five = Sluggards(t)
    reader = five.client(0)
    t.same("a write", reader("SET", "warm", "yes"), "OK")
    for millis in 450, 700:
        for disk in five.disks:
            disk.sync_in(millis)
        five.commits_without_a_change(0, seconds=20)
        t.same(f"a read, with syncs of {millis} ms", reader("GET", "warm"), b"yes")
        began = time.monotonic()
        reader("SET", "slow", "yes")
        t.require(time.monotonic() - began >= 5 * millis / 1000, "a write did not wait for five syncs")
    for disk in five.disks:
        disk.sync_in(0)
    five.writers.progress()
    five.writers.judge()


@promise
def one_slow(t):
    """One slow disk sets the pace until a sync outlasts `stall_ms`. It rejoins below half a second."""
    slow_down_each(t, Sluggards(t, sizes=[]), while_it_rejoins=contextlib.nullcontext)


@promise
def one_outpaced(t):
    """With files so small that it cannot keep up, it harms nobody, and rejoins once the load lets up."""
    five = Sluggards(t)
    slow_down_each(t, five, while_it_rejoins=five.writers.paused)


def slow_down_each(t, five, while_it_rejoins):
    for place in 0, 2, 4:
        node = five.chain()[place]
        other = (node + 1) % 5
        five.disks[node].sync_in(600)
        five.commits_without_a_change(other, seconds=5)
        five.disks[node].sync_in(3000)
        wait_for("a chain of four", lambda: len(five.chain(other)) == 4, patience=60)
        five.writers.progress()
        t.require(node not in five.chain(other), f"node {node} is kept, with syncs of 3 s")
        five.commits_without_a_change(other, seconds=12)
        five.disks[node].sync_in(200)
        five.writers.progress()
        with while_it_rejoins():
            five.await_all()
        five.disks[node].sync_in(0)
    five.writers.judge()


@promise
def one_creeping(t):
    """A disk that slows by steps is dropped too, once its syncs pass two seconds."""
    five = Sluggards(t)
    head, _, node, *_ = five.chain()
    for millis in 600, 1500:
        five.disks[node].sync_in(millis)
        five.commits_without_a_change(head, seconds=6)
    five.disks[node].sync_in(2300)
    wait_for("a chain of four", lambda: len(five.chain(head)) == 4, patience=60)
    five.writers.progress()
    t.require(node not in five.chain(head), f"node {node} is kept, with syncs of 2.3 s")
    five.disks[node].sync_in(0)
    five.await_all()
    five.writers.judge()


@promise
def hung(t):
    """A node whose disk answers not even reads still answers its clients, and never with an old value."""
    five, waits, stops = Sluggards(t), [], []
    clients = [five.client(it) for it in range(5)]
    for client in clients:
        client("READMODE", "LEASE")

    def ask(node, *words):
        began = time.monotonic()
        reply = clients[node](*words)
        waits.append(time.monotonic() - began)
        if reply == SILENT:
            raise Abandoned(f"node {node} does not answer while its disk hangs")
        return reply

    def count(node):
        return wait_for("a write", lambda: isinstance(it := ask(node, "INCR", "n"), int) and it, 60)

    for place in 0, 2, 4:
        node, reads = five.chain()[place], 0
        with five.disks[node].hung():
            began = time.monotonic()
            count(node)
            stops.append(time.monotonic() - began)
            while reads < 20:
                least, found = count((node + 1) % 5), ask(node, "GET", "n")
                if found not in ("NOLEASE", "UNAVAILABLE"):
                    t.require(int(found) >= least, f"a lease read found {found} after {least}")
                    reads += 1
            five.writers.progress()
        five.await_all()

    cold = [key for key, outcome in list(five.writers.outcomes.items()) if outcome == "OK"][:500]
    with contextlib.ExitStack() as hangs:
        for disk in five.disks:
            disk.held.write_text("")
            hangs.enter_context(disk.hung())
        for reply in together(lambda node: ask(node, "MGET", *cold), range(5)):
            t.require(reply in ("UNAVAILABLE", "NOLEASE"), f"with no disk, a cold read got {reply!r:.40}")
        for reply in together(lambda node: ask(node, "INCR", cold[node]), range(5)):
            t.require(reply in ("UNKNOWN", "UNAVAILABLE"), f"with no disk, a write got {reply}")
        t.require(any("pread" in it.held.read_text() for it in five.disks), "no read met a hung disk")
    five.await_all()
    t.note(f"the slowest answer took {max(waits):.2f} s, and one hung disk stopped writes for {max(stops):.2f}")
    five.writers.judge()
