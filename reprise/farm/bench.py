#!/usr/bin/env python3
"""Measures a farm of real processes on this machine. Each command prints lines of JSON.

    bench.py gates MAIN CHANGE...   judges each change against a followed main, each from an empty state directory
    bench.py rush MAIN CHANGE...    judges many changes at once, and then again those that have passed
    bench.py crowd BUILD            has many users hunt at once, each with a build of their own
    bench.py follow BUILD           follows a branch, and watches for idle cores

The arguments are builds' files, as `reprise build` prints them. All but `idle` need a machine with no other load.
With --listen, the workers are other machines'. Start them with the token that the first line gives.
"""

import argparse
import contextlib
import itertools
import json
import os
import resource
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any, Self

Json = dict[str, Any]
MAIN = "1" * 40


def seconds(duration: Json) -> float:
    return float(duration["secs"] + duration["nanos"] / 1e9)


def show(**fields: Any) -> None:
    rounded = {name: round(value, 3) if isinstance(value, float) else value for name, value in fields.items()}
    print(json.dumps(rounded), flush=True)


class Farm:
    """One coordinator on SQLite, and workers of the same size."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.reprise = str(Path(options.reprise).resolve())
        self.folder = Path(tempfile.mkdtemp(prefix="reprise-bench-"))
        self.cores: int = options.cores
        self.workers: int = options.workers
        self.address: str | None = options.listen
        self.url = ""
        self.parts: list[subprocess.Popen[str]] = []
        self.worker_processes: list[int] = []
        self.tokens: dict[str, str] = {}

    def __enter__(self) -> Self:
        worker, database = self.token("workers", "worker"), str(self.folder / "record.sqlite")
        serve = self.start(["farm", "serve", "--listen", self.address or "127.0.0.1:0", "--database", database], "")
        assert serve.stdout is not None
        self.url = json.loads(serve.stdout.readline())["url"].replace("0.0.0.0", "127.0.0.1")
        if self.address:
            show(worker_token=worker)
        for number in range(0 if self.address else self.workers):
            work = ["farm", "work", "--farm", self.url, "--jobs", str(self.cores // self.workers)]
            part = self.start([*work, "--machine", f"m{number}", "--state", f"m{number}"], worker)
            self.worker_processes.append(part.pid)
        while len(self.get("overview")["workers"]) < self.workers:
            time.sleep(0.2)
        return self

    def __exit__(self, *_: object) -> None:
        for part in reversed(self.parts):
            part.kill()
            part.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def start(self, words: list[str], token: str) -> subprocess.Popen[str]:
        with open(self.folder / "log", "a") as log:
            environment = {**os.environ, "REPRISE_TOKEN": token}
            command = [self.reprise, *words, "--json"]
            part = subprocess.Popen(
                command, cwd=self.folder, env=environment, text=True, stdout=subprocess.PIPE, stderr=log
            )
        self.parts.append(part)
        return part

    def token(self, name: str, role: str = "user") -> str:
        if name not in self.tokens:
            words = ["farm", "token", "create", name, "--role", role, "--database", str(self.folder / "record.sqlite")]
            self.tokens[name] = json.loads(self.start(words, "").communicate()[0])["token"]
        return self.tokens[name]

    def run(self, user: str, *words: object, state: str = "") -> Json:
        """A user's command. Its answer also has the exit status."""
        part = self.start([*map(str, words), "--farm", self.url, "--state", state or user], self.token(user))
        return {**json.loads(part.communicate()[0].splitlines()[-1]), "exit": part.returncode}

    def get(self, path: str) -> Any:
        request = urllib.request.Request(
            f"{self.url}/v1/{path}", headers={"authorization": f"Bearer {self.token('reader')}"}
        )
        with urllib.request.urlopen(request) as answer:
            return json.load(answer)

    def copy(self, build: str, name: str) -> Path:
        """A build of handlers that behaves alike, and has another ID."""
        path = self.folder / f"build-{name}"
        path.write_bytes(Path(build).read_bytes() + name.encode())
        return path

    def follow(self, build: str, *options: object) -> None:
        source = ["--branch", "main", "--commit", MAIN]
        assert self.run("main", "hunt", "--follow", "--build", Path(build).resolve(), *source, *options)["exit"] == 0


class Gates:
    """Judges changes against a followed main, and notes when each gate comes to each stage."""

    def __init__(self, farm: Farm, options: argparse.Namespace) -> None:
        self.farm = farm
        self.main, *self.changes = [Path(build).absolute() for build in options.builds]
        self.numbers = itertools.count()
        self.stages: defaultdict[str, dict[str, float]] = defaultdict(dict)
        farm.follow(str(self.main))
        time.sleep(options.seconds)
        self.names = {finding["id"] for finding in farm.run("main", "findings")["findings"]}
        show(findings_of_main=len(self.names))
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                for status in self.farm.get("campaigns"):
                    branch = (status.get("source") or {}).get("branch", "")
                    self.stages[branch].setdefault(str(status.get("gate")), time.time())
                time.sleep(0.5)

    def judge(self, change: Path, budget: float) -> Json:
        number = next(self.numbers)
        author, branch = f"author-{number}", f"change-{number}"
        self.farm.token(author)
        source = ["--branch", branch, "--commit", f"{number + 2:040}", "--parent", MAIN]
        gate = ["hunt", "--build", change, "--base", self.main, "--budget", budget, "--first", "--jobs", 2]
        began = time.time()
        answer = self.farm.run(author, *gate, *source)
        shutil.rmtree(self.farm.folder / author)
        findings = answer.get("findings", [])
        inherited = {finding["id"] for finding in findings if finding["origin"] == "inherited"}
        new_names = inherited - self.names
        self.names |= inherited
        counting = [finding for finding in findings if finding["origin"] in ("introduced", "undecided")]
        counting = [finding for finding in counting if finding["comparison"].get("doubt") != "unfinished"]
        return {
            "change": change.name[:32],
            "budget": budget,
            "exit": answer["exit"],
            "seconds": time.time() - began,
            "stages": {stage: round(at - began, 1) for stage, at in self.stages[branch].copy().items()},
            "cost_over_budget": answer.get("cpu_seconds", 0) / budget,
            "new_names": len(new_names),
            "inherited": len(inherited),
            "counting": [[finding["symptom"], finding["comparison"]] for finding in counting],
            "error": answer.get("error") or answer.get("shortfall"),
        }


def gates(farm: Farm, options: argparse.Namespace) -> None:
    judged = Gates(farm, options)
    for change in judged.changes:
        before = own_cpu()
        outcome = judged.judge(change, options.budget)
        show(**outcome, runner_cpu=own_cpu() - before)


def rush(farm: Farm, options: argparse.Namespace) -> None:
    """The first gates have all of main's bugs to learn. The later ones each have 25 cores, and what those learnt."""
    judged = Gates(farm, options)
    passed: list[Path] = []

    def judge(change: Path, budget: float) -> None:
        outcome = judged.judge(change, budget)
        show(**outcome)
        if outcome["exit"] == 0:
            passed.append(change)

    with ThreadPoolExecutor(options.gates) as first, ThreadPoolExecutor(max(1, farm.cores // 25)) as later:
        changes = itertools.islice(itertools.cycle(judged.changes), options.gates)
        learning = [first.submit(judge, change, options.first_budget) for change in changes]
        wait(learning, timeout=options.patience)
        again = [later.submit(judge, change, options.budget) for change in dict.fromkeys(passed.copy())]
        for gate in learning + again:
            gate.result()


def crowd(farm: Farm, options: argparse.Namespace) -> None:
    """Useful work is the CPU time of runs, over the cores' time. A campaign starves while that does not grow."""
    users = [f"user-{number}" for number in range(options.users * farm.cores)]
    tokens = threading.Semaphore(4)

    def submit(user: str) -> None:
        with tokens:
            build = farm.copy(options.builds[0], user)
            assert (
                farm.run(user, "hunt", "--detach", "--build", build, "--budget", options.budget, "--no-shrink")["exit"]
                == 0
            )
            build.unlink()
            shutil.rmtree(farm.folder / user)

    threads = [threading.Thread(target=submit, args=[user]) for user in users if farm.token(user)]
    for act in (threading.Thread.start, threading.Thread.join):
        for thread in threads:
            act(thread)
    began, first, starved = time.time(), {status["id"]: status for status in farm.get("campaigns")}, 0.0
    last = {name: (began, status) for name, status in first.items()}
    with Usage(farm) as usage:
        while time.time() - began < options.seconds:
            time.sleep(0.5)
            for status in farm.get("campaigns"):
                since, known = last.get(status["id"], (0.0, {}))
                if known and not known["ending"]:
                    starved = max(starved, time.time() - since)
                    last[status["id"]] = (since, known) if known["cpu"] == status["cpu"] else (time.time(), status)
    offered = farm.cores * (time.time() - began)

    def gained(of: Callable[[Json], float]) -> float:
        return sum(of(status) - of(first[name]) for name, (_, status) in last.items())

    show(
        users=len(users),
        useful=gained(lambda status: seconds(status["cpu"])) / offered,
        idle=usage.idle,
        starved_seconds=starved,
        short_runs_a_core_second=gained(lambda status: status["guided_runs"]) / offered,
        seeds_a_core_second=gained(lambda status: status["seeds_checked"]) / offered,
        failures_a_core_second=gained(lambda status: status["seeds_failed"]) / offered,
    )


def follow(farm: Farm, options: argparse.Namespace) -> None:
    farm.follow(options.builds[0], *options.more)
    for _ in range(0, int(options.seconds), 30):
        with Usage(farm) as usage:
            time.sleep(30)
        (hunt, *_) = farm.get("campaigns")
        show(idle=usage.idle, **{name: hunt[name] for name in ("leases", "shrinking", "seeds_checked", "seeds_failed")})


class Usage:
    """A core is idle while its worker has no thread that runs or waits for a processor.

    So other load on the machine does not count as idleness."""

    def __init__(self, farm: Farm) -> None:
        self.farm = farm
        self.samples: list[float] = []
        self.is_over = threading.Event()
        self.sampler = threading.Thread(target=self.sample)
        self.idle = 0.0

    def __enter__(self) -> Self:
        self.sampler.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over.set()
        self.sampler.join()
        self.idle = sum(self.samples) / len(self.samples)

    def sample(self) -> None:
        cores = self.farm.cores // self.farm.workers
        while not self.is_over.wait(0.05):
            for worker in self.farm.worker_processes:
                # A busy core's processes take turns, and the one that runs may be missed.
                busy = max(sum(fields[0] == "R" for fields in stats_of(worker, "task/*/stat")) for _ in range(3))
                self.samples.append(max(0, 1 - busy / cores))


def stats_of(process: int, pattern: str) -> Iterator[list[str]]:
    """The fields of these `stat` files, for a process and its descendants."""
    folder = Path(f"/proc/{process}")
    with contextlib.suppress(OSError):
        yield from (path.read_text().rsplit(") ", 1)[1].split() for path in folder.glob(pattern))
        for children in folder.glob("task/*/children"):
            for child in children.read_text().split():
                yield from stats_of(int(child), pattern)


def own_cpu() -> float:
    """That of the commands which have ended."""
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = {command.__name__: command for command in (gates, rush, crowd, follow)}
    parser.add_argument("command", choices=commands)
    parser.add_argument("builds", nargs="+")
    parser.add_argument("--reprise", default="target/release/reprise")
    parser.add_argument("--cores", type=int, default=25)
    parser.add_argument("--workers", type=int, default=1, help="how many share those cores")
    parser.add_argument("--budget", type=float, default=600, help="of each hunt, in core-seconds")
    parser.add_argument(
        "--seconds", type=float, default=60, help="how long to measure, or main's start before the gates"
    )
    parser.add_argument("--listen", help="the coordinator's address, if the workers are other machines'")
    parser.add_argument("--gates", type=int, default=40, help="how many a rush begins with")
    parser.add_argument("--first-budget", type=float, default=120, help="of each of those")
    parser.add_argument("--patience", type=float, default=420, help="how long the later ones wait for those")
    parser.add_argument("--users", type=int, default=10, help="for each core")
    parser.add_argument("--more", nargs=argparse.REMAINDER, default=[], help="options of the standing hunt")
    options = parser.parse_args()
    with Farm(options) as farm:
        commands[options.command](farm, options)


if __name__ == "__main__":
    main()
