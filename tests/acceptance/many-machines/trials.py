"""Times the first finding of dear bugs, on farms of several sizes.

The whole farm goes first. For each smaller size, its workers then split into as many farms as they
fill, which make trials side by side. So every size has the same machines, and none idles. A small
farm's coordinator runs on the users' machine, with SQLite.
"""

import itertools
import secrets
import shutil
import subprocess
import tempfile
import time
from argparse import Namespace
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import diary
from farm import Farm, wait_for
from kit import small_farm, urls

POLL = 0.05
BRIEF = 'duration = "10s"\nbursts.count = 0'


class Hunt:
    """A campaign of a new user and a new profile, so that it inherits no findings, debt or corpus."""

    def __init__(self, farm: Farm, folder: Path, build: Path, options: list[str], profile: str = "") -> None:
        self.farm, self.folder, user = farm, folder, f"trial-{secrets.token_hex(6)}"
        self.environment = farm.access(farm.new_user(user), farm.addresses)
        (folder / "profile.toml").write_text(f'name = "{user}"\n{profile}')
        self.began = time.time()
        self.name = self.reprise("hunt", "--detach", "--no-shrink", "--build", build, "--profile=profile.toml", *options)["campaign"]
        self.submitted = time.time()

    def reprise(self, *words: object) -> Any:
        return self.farm.kit.reprise(*words, "--farm", urls(self.farm.addresses), cwd=self.folder, env=self.environment,
                                     stderr=subprocess.DEVNULL)

    def status(self) -> dict[str, Any]:
        return self.farm.ask(f"/campaigns/{self.name}")

    def cancel(self) -> None:
        self.farm.ask(f"/campaigns/{self.name}/cancel", {})
        wait_for(lambda: self.status()["finished"], 60)


def deliver(args: Namespace, farm: Farm, build: Path) -> float:
    """Has every worker run a build, and gives the seconds from the command until the farm shows that."""
    def counts() -> dict[str, int]:
        return {it["name"]: it["seeds_checked"] for it in farm.ask("/overview")["workers"] if it["alive"]}

    with tempfile.TemporaryDirectory(dir=args.data) as folder:
        before = counts()
        hunt = Hunt(farm, Path(folder), build, ["--blind", "--seconds=120", "--properties", args.properties], BRIEF)
        wait_for(lambda: all(count > before.get(name, 0) for name, count in counts().items()), 60)
        seconds = time.time() - hunt.began
        hunt.cancel()
    return seconds


def trial(args: Namespace, farm: Farm, build: Path, seconds: float) -> dict[str, Any]:
    """A default hunt, until it lists a finding or has had so long."""
    with tempfile.TemporaryDirectory(dir=args.data) as folder:
        options = ["--first", "--seconds=100000", "--properties", args.properties, *args.options.split()]
        hunt = Hunt(farm, Path(folder), build, options)
        while not (status := hunt.status())["findings"] and time.time() < hunt.submitted + seconds:
            time.sleep(POLL)
        row = {"wait_seconds": round(time.time() - hunt.submitted, 2), "submit_seconds": round(hunt.submitted - hunt.began, 2),
               "cpu_seconds": status["cpu"]["secs"], "guided_runs": status["guided_runs"], "found": False}
        if not status["findings"]:
            hunt.cancel()
            return row
        findings = hunt.reprise("hunt", "--resume", hunt.name)["findings"]
        row["exit_seconds"] = round(time.time() - hunt.submitted, 2)
        for finding in findings:
            # A plan that fails without the planted bug shows a real one.
            if args.kit.reprise("replay", finding["plan"], "--build", args.kit.clean, cwd=folder, stderr=subprocess.DEVNULL)["violation"]:
                shutil.copy(Path(folder, finding["plan"]), args.out / f"fails-without-{build.name}-{finding['example_seed']}.json")
            else:
                row |= {"found": True, "property": finding["property"]}
        return row


def on_farms(args: Namespace, farms: list[Farm], size: int) -> None:
    builds = sorted(it for it in args.kit.trials.iterdir() if it.name in args.only or args.only == ["all"])
    turns: Iterator[Path] = itertools.cycle(builds)

    def work(farm: Farm) -> None:
        facts = {"label": args.label, "size": size, "cores": farm.gather(size)}
        for build in builds:
            diary.note(args.out / "deliveries.jsonl", bug=build.name, seconds=round(deliver(args, farm, build), 2), **facts)
        end = time.time() + args.seconds
        while (left := end - time.time()) > 0:
            build = next(turns)
            row = trial(args, farm, build, min(left, args.cap / facts["cores"]))
            diary.note(args.out / "trials.jsonl", bug=build.name, **facts, **row)

    with ThreadPoolExecutor(len(farms)) as pool:
        list(pool.map(work, farms))


def on_small_farms(args: Namespace, size: int) -> None:
    addresses = [small_farm(args, size, number * size) for number in range(args.cores // size)]
    with ExitStack() as stack, ThreadPoolExecutor(len(addresses)) as pool:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.data)))
        log = stack.enter_context(open(args.out / "small-farms.log", "a"))

        def start(address: str) -> Farm:
            port = address.split(":")[1]
            database = str(folder / f"{port}.sqlite")
            server = stack.enter_context(subprocess.Popen(args.kit.serve(database, port), cwd=folder, stdout=log, stderr=log))
            stack.callback(server.kill)
            return Farm(args.kit, database, [address])

        on_farms(args, list(pool.map(start, addresses)), size)
