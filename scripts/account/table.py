#!/usr/bin/python3
"""Prints where one hunt's time went, from what `record.py` saw.

--workers has a folder for each machine, with its `machine.jsonl` and a `worker.N.log` for each
worker. Each worker must have one core, and the machines' clocks must agree.
"""

import argparse
import json
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = 100
SEARCH = {"seeds", "short_runs"}
Row = dict[str, Any]


@dataclass
class Worker:
    name: str
    has_build_at: float


@dataclass
class Machine:
    workers: list[Worker]
    samples: list[Row]


class Leases:
    """The kinds of lease that each worker held in one campaign, at each time."""

    def __init__(self, samples: list[Row], campaign: str) -> None:
        self.times: list[float] = [sample["time"] for sample in samples]
        self.held: list[dict[str, set[str]]] = [defaultdict(set) for _ in samples]
        for sample, held in zip(samples, self.held, strict=True):
            for key, names in sample["held"].items():
                number, kind = key.split()
                for name in names if number == campaign else []:
                    held[name].add(kind)

    def at(self, time: float, worker: str) -> set[str]:
        return self.held[min(bisect_left(self.times, time), len(self.times) - 1)].get(worker, set())

    def times_with(self, worker: str, kinds: set[str] | None = None) -> list[float]:
        """When the worker held one of these kinds, or any."""
        mine = ((time, held.get(worker, set())) for time, held in zip(self.times, self.held, strict=True))
        return [time for time, held in mine if held & (kinds or held)]


def read_rows(path: Path) -> list[Row]:
    """The file's whole lines. Its recorder was killed, perhaps within the last."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def read_machine(folder: Path, build: str) -> Machine:
    workers = []
    for path in sorted(folder.glob("worker.*.log")):
        log = read_rows(path)
        fetched = next(row for row in log if row["message"] == "fetched a build" and row["build"] == build)
        workers.append(Worker(log[0]["name"], datetime.fromisoformat(fetched["timestamp"]).timestamp()))
    return Machine(workers, read_rows(folder / "machine.jsonl"))


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[round(share * (len(values) - 1))]


def waiting_for(worker: Worker, kinds: set[str], time: float) -> str:
    if not kinds:
        return "waiting with no lease"
    if time < worker.has_build_at:
        return "waiting for the build"
    return "waiting within a lease: " + ("search" if kinds & SEARCH else min(kinds))


def account(machines: list[Machine], leases: Leases, start: float, end: float) -> Counter[str]:
    """The workers' ticks, by what they went on."""
    ticks: Counter[str] = Counter()
    for machine in machines:
        for before, after in pairwise(row for row in machine.samples if start <= row["time"] <= end):
            user, nice, system, idle, disk, hard, soft, stolen = (
                new - old for old, new in zip(before["cpu"], after["cpu"], strict=True)
            )
            ticks["computing"] += user + nice
            ticks["in the kernel"] += system
            ticks["sending and receiving, in interrupts"] += hard + soft
            ticks["on disk"] += disk
            ticks["taken by the host"] += stolen
            # The machine's idle time is shared out among the workers that did not fill their cores.
            # A tree's time falls when a process in it ends without being waited for.
            trees = zip(before["processes"], after["processes"], strict=True)
            used = [max(sum(new) - sum(old), 0) for old, new in trees]
            unused = [max((after["time"] - before["time"]) * TICKS_PER_SECOND - tree, 0.01) for tree in used]
            for worker, part in zip(machine.workers, unused, strict=True):
                reason = waiting_for(worker, leases.at(after["time"], worker.name), after["time"])
                ticks[reason] += round(idle * part / sum(unused))
    return ticks


def print_account(title: str, ticks: Counter[str]) -> None:
    print(f"\n{title}: {ticks.total() / TICKS_PER_SECOND:,.0f} core-seconds")
    for use, count in ticks.most_common():
        print(f"  {100 * count / ticks.total():5.1f}%  {use}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=Path, required=True)
    parser.add_argument("--leases", type=Path, required=True)
    parser.add_argument("--campaign", required=True, help="its number on the farm")
    parser.add_argument("--build", required=True, help="the first twelve digits of its ID")
    parser.add_argument("--start", type=float, required=True, help="the Unix time at which `hunt` began")
    parser.add_argument("--end", type=float, required=True, help="the same for its exit")
    args = parser.parse_args()

    machines = [read_machine(folder, args.build) for folder in sorted(args.workers.iterdir())]
    workers = [worker for machine in machines for worker in machine.workers]
    leases = Leases(read_rows(args.leases), args.campaign)
    any_lease = [times for worker in workers if (times := leases.times_with(worker.name))]
    searching = [times for worker in workers if (times := leases.times_with(worker.name, SEARCH))]
    phases = {
        "has its first lease": [times[0] for times in any_lease],
        "has the build": [worker.has_build_at for worker in workers],
        "has ended its search": [times[-1] for times in searching],
        "has ended all its work": [times[-1] for times in any_lease],
    }
    print(f"{len(workers)} workers, {args.end - args.start:.1f} s. Seconds to the first, half, 90% and the last:")
    for phase, times in phases.items():
        cells = (f"{percentile(times, share) - args.start:6.1f}" for share in [0, 0.5, 0.9, 1])
        print(" ", *cells, phase)
    most_have_searched = percentile(phases["has ended its search"], 0.9)
    print_account("Until 90% had searched", account(machines, leases, args.start, most_have_searched))
    print_account("Afterwards", account(machines, leases, most_have_searched, args.end))


if __name__ == "__main__":
    main()
