"""Times the first finding of dear bugs, on farms of several sizes.

For each size below the whole farm's, its workers split into as many farms as they
fill, which make trials side by side. So every size has the same machines, and none idles. A small
farm's coordinator runs on the users' machine, with SQLite.
"""

import itertools
import json
import math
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
from waits import held, per_find

Facts = dict[str, Any]
Verdict = Future[Facts | None]
# A trial is looked at this often within its cap. Thirty small farms would not bear the whole one's pace.
POLLS = 400
POLL_SECONDS_MAX = 0.5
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
                name = self.hunt(farm, build, "", "--seconds=100000", *args.options.split())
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
            words = "--build", build, "--profile=profile.toml", "--farm", urls(farm.addresses)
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

    def trial(self, farm: Farm, build: Path, seconds: float, judges: ThreadPoolExecutor) -> tuple[Facts, list[Verdict]]:
        """Hunts from fresh seeds, with no corpus and no earlier findings.

        With `--first`, any finding that is no declared bug ends it. Without, only the planted bug does."""
        model, key, row = self.submissions[build], secrets.token_hex(16), {}
        goal = model["goal"] | {"seeds": f"{secrets.randbits(63)}..{2**64 - 1}", "recheck": False}
        verdicts, listed, began = dict[str, Verdict](), 0, time.time()
        name = farm.ask("/campaigns", model | {"key": key, "goal": goal, "corpus": f"trial-{key}"})["id"]
        while not any(goal["first"] or it.done() and it.result() for it in verdicts.values()):
            time.sleep(min(seconds / POLLS, POLL_SECONDS_MAX))
            status = farm.ask(f"/campaigns/{name}")
            row |= {"wait_seconds": round(time.time() - began, 2), "cpu_seconds": status["cpu"]["secs"], "guided_runs": status["guided_runs"]}
            for step in ["leases", "guided_runs", "seeds_checked", "seeds_failed"]:
                if status[step]:
                    row.setdefault(f"first_{step}", row["wait_seconds"])
            if status["findings"] != listed:
                listed = status["findings"]
                for it in farm.ask(f"/campaigns/{name}/results")["findings"]:
                    finding = it["finding"]
                    is_bug = not finding["ignored"] and finding["failure"]["property"] != "unsupported"
                    if it["campaign"] == name and is_bug and finding["id"] not in verdicts:
                        verdicts[finding["id"]] = judges.submit(self.judge, build, finding, dict(row))
            if row["wait_seconds"] >= seconds:
                break
        cancel(farm, name)
        return row, list(verdicts.values())

    def judge(self, build: Path, finding: Facts, row: Facts) -> Facts | None:
        """Completes the row of a find. A plan that fails without the planted bug shows a real one, and is kept."""
        plan = self.args.out / f"fails-without-{build.name}-{secrets.token_hex(4)}.json"
        plan.write_text(json.dumps(finding["plan"]))
        run = self.kit.reprise("replay", plan, "--build", build.with_suffix(".clean"), cwd=self.folder, stderr=subprocess.DEVNULL)
        if run["violation"]:
            return None
        plan.rename(plan.with_name(plan.name.replace("fails-without", "finds")))
        return row | {"found": True, "property": finding["failure"]["property"]}

    def on_farms(self, farms: list[Farm], size: int) -> None:
        turns, notes = itertools.cycle(self.builds), list[Future]()

        def note(build: Path, cores: int, row: Facts, verdicts: list[Verdict]) -> None:
            row = next(filter(None, (it.result() for it in verdicts)), row | {"found": False})
            diary.note(self.args.out / "trials.jsonl", bug=build.name, label=self.args.label, size=size, cores=cores, **row)

        def work(farm: Farm) -> None:
            cores = farm.gather(size)
            end = time.time() + self.args.seconds
            while (left := end - time.time()) > 1:
                build = next(turns)
                notes.append(judges.submit(note, build, cores, *self.trial(farm, build, min(left, self.args.cap / cores), judges)))

        with ThreadPoolExecutor(1) as judges, ThreadPoolExecutor(len(farms)) as pool:
            list(pool.map(work, farms))
        for it in notes:
            it.result()

    def keep_fittest(self) -> None:
        """Goes on with the bugs whose cost so far is nearest to --aim. Few can afford to learn that beforehand."""
        rows = [it for it in diary.read(self.args.out / "trials.jsonl") if it["label"] == self.args.label]

        def misfit(build: Path) -> float:
            cost = per_find([it for it in rows if it["bug"] == build.name], held)
            return abs(math.log(max(1, cost) / self.args.aim))

        self.builds = sorted(self.builds, key=misfit)[:self.args.keep]

    def deliver_all(self, farm: Farm) -> None:
        """The workers keep these builds when they move to small farms."""
        size = self.args.cores
        farm.gather(size)
        for build in self.builds:
            diary.note(self.args.out / "deliveries.jsonl", bug=build.name, label=self.args.label, size=size, seconds=self.deliver(farm, build))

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
