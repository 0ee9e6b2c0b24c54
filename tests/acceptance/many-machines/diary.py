"""Files with one line of JSON for each moment, and the threads that fill them."""

import contextlib
import json
import os
import threading
import time
from pathlib import Path

PROGRAMS = {"reprise", "postgres", "farm-audit"}


def note(path, **facts):
    with open(path, "a") as file:
        file.write(json.dumps({"at": round(time.time(), 3), **facts}, separators=(",", ":")) + "\n")


def read(path):
    """A machine that was fetched from, or lost its power, may have left half a line."""
    whole = []
    for line in path.read_text().splitlines():
        with contextlib.suppress(json.JSONDecodeError):
            whole.append(json.loads(line))
    return whole


def keep(path, every, look):
    """Notes what `look` gives, until this process ends. When it gets no answer, there is a gap."""
    def watch():
        while True:
            try:
                note(path, **look())
            except OSError:
                pass
            time.sleep(every)

    threading.Thread(target=watch, daemon=True).start()


def load():
    """What this machine has used since it started, in seconds and bytes."""
    tick = os.sysconf("SC_CLK_TCK")
    user, nice, system, idle, waiting, irq, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    cpu, memory = {}, {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, fields = stat.read_text().split("(", 1)[1].rsplit(") ", 1)
        except (OSError, IndexError):
            continue
        if name in PROGRAMS:
            fields = fields.split()
            cpu[name] = round(cpu.get(name, 0) + sum(map(int, fields[11:15])) / tick, 2)
            memory[name] = max(memory.get(name, 0), int(fields[21]) * os.sysconf("SC_PAGE_SIZE"))
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    received, sent = (max((int(it[place]) for it in links if it[0] != "lo"), default=0) for place in [1, 9])
    return {
        "busy": (user + nice + system + irq + soft) / tick, "idle": (idle + waiting) / tick, "stolen": stolen / tick,
        "cpu": cpu, "memory": memory, "received": received, "sent": sent,
    }


def begin(out, part, every):
    """Says what this machine is, and keeps a diary of its load."""
    lines = Path("/proc/cpuinfo").read_text().split("\n\n")[0].splitlines()
    facts = {name.strip(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    kind = f"{facts['model name']} (family {facts['cpu family']}, model {facts['model']})"
    (out / "machine.json").write_text(json.dumps({"part": part, "kind": kind, "cores": os.cpu_count()}))
    keep(out / "load.jsonl", every, load)
