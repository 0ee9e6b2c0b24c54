#!/usr/bin/python3
"""Records where a farm's time goes, twice a second, for `table.py` to read.

On each machine, `machine` starts the farm's processes and records their CPU time. Beside the
database, `leases` records what each worker has been given. Both go on until they are killed.
"""

import argparse
import json
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

INTERVAL_SECONDS = 0.5
LEASES = """
    select coalesce(json_agg(json_build_array(name, leases.campaign, jobs.state::json -> 'kind')), '[]')
    from leases join workers on workers.id = leases.worker
    left join jobs on jobs.id = (leases.state::json -> 'work' ->> 'job')::bigint
"""


def ticks_by_depth(pid: int, depth: int, ticks: Counter[int]) -> None:
    """Adds up the CPU time of a process's tree. A process that has ended counts at its own depth."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        lists = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")]
    except OSError:
        return  # It has just ended, so the next sample has its time in its parent's record.
    user, system, children_user, children_system = map(int, fields[11:15])
    ticks[depth] += user + system
    ticks[depth + 1] += children_user + children_system
    for child in " ".join(lists).split():
        ticks_by_depth(int(child), depth + 1, ticks)


def process_sample(pid: int) -> list[int]:
    """The ticks of a worker, of its executors, and of their builds."""
    ticks: Counter[int] = Counter()
    ticks_by_depth(pid, 0, ticks)
    return [ticks[0], ticks[1], ticks.total() - ticks[0] - ticks[1]]


def machine_sample(pids: list[int]) -> dict[str, object]:
    processors = Path("/proc/stat").read_text().splitlines()[0].split()[1:9]
    devices = [line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {
        "cpu": [int(ticks) for ticks in processors],
        "net": {name.strip(): [int(row.split()[0]), int(row.split()[8])] for name, _, row in devices},
        "processes": [process_sample(pid) for pid in pids],
    }


def lease_sample(database: str) -> dict[str, object]:
    rows = json.loads(subprocess.check_output(["psql", "-XAt", database, "-c", LEASES]))
    held: dict[str, list[str]] = {}
    for worker, campaign, job in rows:
        held.setdefault(f"{campaign} {kind_of(job)}", []).append(worker)
    return {"held": held}


def kind_of(job: dict[str, object] | str | None) -> str:
    """The name of a lease's job. A lease of seeds and their short runs has no job."""
    return next(iter(job)) if isinstance(job, dict) else job or "seeds"


def record(path: Path, sample: Callable[[], dict[str, object]]) -> None:
    with path.open("a", buffering=1) as file:
        while True:
            row = {"time": round(time.time(), 2), **sample()}
            print(json.dumps(row, separators=(",", ":")), file=file)
            time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="the file of samples")
    parts = parser.add_subparsers(dest="part", required=True)
    machine = parts.add_parser("machine")
    machine.add_argument("--copies", type=int, default=1, help="how many of the command to start")
    machine.add_argument("command", nargs="+", help="each {} in it becomes the copy's number")
    parts.add_parser("leases").add_argument("database", help="a postgres:// URL")
    args = parser.parse_args()

    if args.part == "leases":
        record(args.out, lambda: lease_sample(args.database))
    else:
        copies = [[word.replace("{}", str(copy)) for word in args.command] for copy in range(args.copies)]
        pids = [subprocess.Popen(command).pid for command in copies]
        record(args.out, lambda: machine_sample(pids))


if __name__ == "__main__":
    main()
