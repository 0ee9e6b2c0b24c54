"""Faults of the machine that chainkv/audit cannot make: power cuts, frozen disks, skewed clocks."""

import contextlib
import random
import time
from pathlib import Path

from clusters import Machines
from disks import FragileDisk
from resp import SILENT, Rewriters, Writers
from trial import ROOT, Abandoned, promise, together, wait_for

FAKETIME = Path("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1")


@promise
def power_cuts(t):
    """An acknowledged write survives a cut of all power, even if four disks are then lost."""
    through_power_cuts(t, Machines(t), Writers)


@promise
def power_cuts_in_runs(t):
    """So do overwrites and deletions, in a state that is checkpointed as a large one is."""
    five = Machines(t, "background_bytes=0", "cache_bytes=65536", "checkpoint_keys=64")
    through_power_cuts(t, five, Rewriters)


def through_power_cuts(t, five, workload):
    dice = random.Random(1)
    disks = [FragileDisk(t, five.folder / f"node{it}/data") for it in range(5)]
    five.found()
    writers = workload(t, five.client)

    def cut_power():
        writers.progress()
        time.sleep(dice.random())
        for node in five.nodes.values():
            node.signal(9)
        for node, disk in zip(five.nodes.values(), disks):
            node.wait()
            t.require(disk.lose_power(), "the power cut lost nothing")

    for _ in range(5):
        cut_power()
        for node in range(5):
            five.serve(node)
        five.await_all()
    t.same("files set aside", list(five.folder.glob("node*/data/aside*")), [])
    cut_power()
    for disk in disks[:4]:
        for file in filter(Path.is_file, disk.path.iterdir()):
            file.unlink()
    five.found()
    writers.progress()
    writers.judge()


@promise
def frozen_disks(t):
    """A node whose disk is frozen serves its clients through the others, or answers with an error."""
    five = Machines(t, "cache_bytes=65536")
    disks = [FragileDisk(t, five.folder / f"node{it}/data") for it in range(5)]
    five.found()
    writers, clients, waits = Rewriters(t, five.client), [five.client(it) for it in range(5)], []

    def ask(node, *words):
        began = time.monotonic()
        reply = clients[node](*words)
        waits.append(time.monotonic() - began)
        if reply == SILENT:
            raise Abandoned(f"node {node} does not answer while its disk is frozen")
        return reply

    for place in 0, 2, 4:
        five.await_all()
        writers.progress()
        node = int(five.status()[1]["nodes"][0]["status"]["chain"].split(">")[place][1])
        with disks[node].frozen():
            wait_for("a write", lambda: ask(node, "SET", "place", place) == "OK", patience=60)
            found = wait_for("a read", lambda: isinstance(it := ask(node, "GET", "place"), bytes) and it)
            t.same("a read through the frozen node", found, b"%d" % place)
            writers.progress()
    five.await_all()
    with contextlib.ExitStack() as freezer:
        for disk in disks:
            freezer.enter_context(disk.frozen())
        for _ in range(2):
            for reply in together(lambda node: ask(node, "SET", "nowhere", "saved"), range(5)):
                t.require(reply in ("UNKNOWN", "UNAVAILABLE"), f"with no disk, a write got {reply}")
    five.await_all()
    t.note(f"the slowest answer took {max(waits):.2f} s")
    writers.judge()


@promise
def skewed_clocks(t):
    """A lease read is refused while any two clocks are over 500 ms apart. Other reads go on."""
    # The store reads its clocks without the C library, unless it is compiled like this.
    target = ROOT / "target/audit-clocks"
    cargo = t.start(
        "cargo",
        "build",
        "--release",
        "--bin=chainkv",
        "--target-dir",
        target,
        cwd=ROOT,
        env={"RUSTFLAGS": "--cfg rustix_use_libc"},
    )
    t.same("cargo's exit status", cargo.wait(), 0)
    five, offsets = Machines(t, program=target / "release/chainkv"), [
        t.file(f"clock{it}", "+0") for it in range(5)
    ]
    for environment, offset in zip(five.environments, offsets):
        environment |= {
            "LD_PRELOAD": FAKETIME,
            "FAKETIME_TIMESTAMP_FILE": offset,
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
    five.found()
    writers = Writers(t, five.client)
    plain, leased = five.client(0), five.client(1)
    leased("READMODE", "LEASE")

    def set_clocks(*seconds):
        t.record(clocks=seconds)
        for offset, it in zip(offsets, seconds):
            t.file("next", f"{it:+f}").replace(offset)

    # In the third, each clock is within the bound of the tail's.
    for apart in (2, 0, 0, 0, 0), (0, 0, 0, 0, 0.6), (0, 0.3, 0.6, 0.3, 0.3):
        set_clocks(0, 0.2, 0, 0, 0)
        wait_for("a lease", lambda: leased("EXISTS", "count") in (0, 1), patience=60)
        set_clocks(*apart)
        time.sleep(1.1)  # A lease that was granted before may run out its second.
        for _ in range(30):
            count = wait_for(
                "a write", lambda: isinstance(it := plain("INCR", "count"), int) and it
            )
            t.require(
                (it := leased("GET", "count")) in ("NOLEASE", "UNAVAILABLE"),
                f"{apart}: a lease read got {it}",
            )
            found = wait_for(
                "a read", lambda: isinstance(it := plain("GET", "count"), bytes) and it
            )
            t.require(int(found) >= count, f"{apart}: a read found {found} after {count}")
            time.sleep(0.03)
    set_clocks(0, 0, 0, 0, 0)
    wait_for("a lease", lambda: leased("EXISTS", "count") == 1, patience=60)
    writers.judge()
