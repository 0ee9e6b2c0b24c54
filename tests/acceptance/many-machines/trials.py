"""Times the first finding of dear bugs, on farms of several sizes.

The whole farm goes first. For each smaller size, its workers then split into as many farms as they
fill, which make trials side by side. So every size has the same machines, and none idles. A small
farm's coordinator runs on the users' machine, with SQLite.
"""

import itertools
import json
import secrets
import shutil
import subprocess
import tempfile
import time
from argparse import Namespace
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import diary
from farm import Farm, wait_for
from kit import small_farm, urls

Facts = dict[str, Any]
# A trial is looked at this often within its cap. Thirty small farms would not bear the whole one's pace.
POLLS = 400
BRIEF = 'duration = "10s"\nbursts.count = 0'


class Trials:
    def __init__(self, args: Namespace) -> None:
        """Has `reprise hunt --first` submit each bug to a farm with no workers.

        A trial repeats that submission, since the command spends two seconds on it, for which a thousand
        cores would idle. Small farms begin as copies of that farm, and so have the builds."""
        self.args, self.kit = args, args.kit
        self.folder = Path(tempfile.mkdtemp(dir=args.data))
        self.builds = sorted(it for it in args.kit.trials.iterdir()
                             if it.suffix != ".clean" and (it.suffix[1:] in args.only or args.only == ["all"]))
        host, port = args.tap.split(":")
        with self.serve(f"{host}:{int(port) + 99}", self.folder / "model") as farm, ThreadPoolExecutor(4) as pool:
            def submission(build: Path) -> Facts:
                name = self.hunt(farm, build, "", "--first", "--seconds=100000", *args.options.split())
                cancel(farm, name)
                results = farm.ask(f"/campaigns/{name}/results")
                return {it: results["status"][it] for it in ["build_id", "goal", "priority"]} | {"catalog": results["catalog"]}

            self.submissions = dict(zip(self.builds, pool.map(submission, self.builds)))

    @contextmanager
    def serve(self, address: str, folder: Path) -> Iterator[Farm]:
        folder.mkdir(exist_ok=True)
        database = str(folder / "farm.sqlite")
        command = self.kit.serve(database, address.split(":")[1])
        with open(self.args.out / "small-farms.log", "a") as log, subprocess.Popen(command, cwd=folder, stdout=log, stderr=log) as server:
            try:
                yield Farm(self.kit, database, [address])
            finally:
                server.kill()

    def hunt(self, farm: Farm, build: Path, profile: str, *options: str) -> str:
        """Submits a campaign with the real command, and gives its name."""
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            Path(folder, "profile.toml").write_text(f'name = "trial"\n{profile}')
            words = "--build", build, "--profile=profile.toml", "--properties", self.args.properties, "--farm", urls(farm.addresses)
            return self.kit.reprise("hunt", "--detach", "--no-shrink", *words, *options, cwd=folder, stderr=subprocess.DEVNULL,
                                    env=farm.access(farm.addresses))["campaign"]

    def deliver(self, farm: Farm, build: Path) -> float:
        """Has every worker run a build, and gives the seconds from the command until the farm shows that."""
        def counts() -> dict[str, int]:
            return {it["name"]: it["seeds_checked"] for it in farm.ask("/overview")["workers"] if it["alive"]}

        before, began = counts(), time.time()
        name = self.hunt(farm, build, BRIEF, "--blind", "--seconds=120")
        wait_for(lambda: all(count > before.get(worker, 0) for worker, count in counts().items()), 60)
        seconds = time.time() - began
        cancel(farm, name)
        return round(seconds, 2)

    def trial(self, farm: Farm, build: Path, seconds: float) -> tuple[Facts, list[Facts]]:
        """Hunts from fresh seeds, with no corpus and no earlier findings, until a finding is listed."""
        model, key, row = self.submissions[build], secrets.token_hex(16), {}
        goal = model["goal"] | {"seeds": f"{secrets.randbits(63)}..{2**64 - 1}", "recheck": False}
        began = time.time()
        status = farm.ask("/campaigns", model | {"key": key, "goal": goal, "corpus": f"trial-{key}"})
        while not status["findings"] and time.time() < began + seconds:
            time.sleep(seconds / POLLS)
            status = farm.ask(f"/campaigns/{status['id']}")
            row["wait_seconds"] = round(time.time() - began, 2)
            for step in ["leases", "guided_runs", "seeds_checked", "seeds_failed"]:
                if status[step]:
                    row.setdefault(f"first_{step}", row["wait_seconds"])
        cancel(farm, status["id"])
        listed = farm.ask(f"/campaigns/{status['id']}/results")["findings"] if status["findings"] else []
        row |= {"cpu_seconds": status["cpu"]["secs"], "guided_runs": status["guided_runs"]}
        return row, [it["finding"] for it in listed if it["campaign"] == status["id"]]

    def judge(self, build: Path, row: Facts, findings: list[Facts]) -> None:
        """A plan that fails without the planted bug shows a real one, and is kept."""
        found = []
        for finding in findings:
            plan = self.args.out / f"fails-without-{build.name}-{secrets.token_hex(4)}.json"
            plan.write_text(json.dumps(finding["plan"]))
            run = self.kit.reprise("replay", plan, "--build", build.with_suffix(".clean"), cwd=self.folder, stderr=subprocess.DEVNULL)
            if not run["violation"]:
                found.append(finding["failure"]["property"])
                plan.unlink()
        diary.note(self.args.out / "trials.jsonl", bug=build.name, label=self.args.label, found=bool(found), properties=found, **row)

    def on_farms(self, farms: list[Farm], size: int) -> None:
        turns, verdicts = itertools.cycle(self.builds), list[Future]()

        def work(farm: Farm) -> None:
            cores = farm.gather(size)
            end = time.time() + self.args.seconds
            while (left := end - time.time()) > 1:
                build = next(turns)
                row, findings = self.trial(farm, build, min(left, self.args.cap / cores))
                verdicts.append(judges.submit(self.judge, build, {"size": size, "cores": cores} | row, findings))

        with ThreadPoolExecutor(1) as judges, ThreadPoolExecutor(len(farms)) as pool:
            list(pool.map(work, farms))
        for it in verdicts:
            it.result()

    def on_whole_farm(self, farm: Farm) -> None:
        size = self.args.cores
        farm.gather(size)
        for build in self.builds:
            diary.note(self.args.out / "deliveries.jsonl", bug=build.name, label=self.args.label, size=size, seconds=self.deliver(farm, build))
        self.on_farms([farm], size)

    def on_small_farms(self, size: int) -> None:
        addresses = [small_farm(self.args, size, number * size) for number in range(self.args.cores // size)]
        with ExitStack() as stack, ThreadPoolExecutor(len(addresses)) as pool:
            def start(address: str) -> Farm:
                copy = shutil.copytree(self.folder / "model", self.folder / address.split(":")[1])
                stack.callback(shutil.rmtree, copy)
                return stack.enter_context(self.serve(address, copy))

            self.on_farms(list(pool.map(start, addresses)), size)


def cancel(farm: Farm, name: str) -> None:
    farm.ask(f"/campaigns/{name}/cancel", {})
    wait_for(lambda: farm.ask(f"/campaigns/{name}")["finished"], 60)
