"""The users' machine, which leads each phase. Faults are somebody else's to make, during the flood."""

import atexit
import json
import resource
import subprocess
import time
from argparse import Namespace
from pathlib import Path

import check
import diary
from farm import Farm, wait_for
from kit import taps
from parts import POSTGRES
from trials import Trials

# A user's hunt has this many seeds for each core, so that it takes about a minute among forty.
SEEDS_EACH = 1


class Conductor:
    def __init__(self, args: Namespace, phase: str) -> None:
        self.args, self.kit, self.out, self.phase = args, args.kit, args.out, phase
        self.processes: list[tuple[str, subprocess.Popen]] = []
        # The tap holds two connections for each worker.
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        diary.begin(args.out, "users", 2)
        self.farm = Farm(self.kit, self.kit.database(args.database), args.coordinators)
        diary.keep(self.out / f"campaigns-{phase}.jsonl", 1, self.farm.progress)
        for number, address in enumerate(args.coordinators):
            diary.keep(self.out / f"metrics-{number}.jsonl", 5, lambda at=address: self.farm.metrics(at))

    def mark(self, name: str) -> None:
        diary.note(self.out / "marks.jsonl", name=name)

    def photograph(self, name: str) -> None:
        (self.out / f"overview-{name}.json").write_text(json.dumps(self.farm.ask("/overview")))
        self.mark(name)

    def build_of(self, user: str) -> Path:
        """The clean build with a name after its end. To a farm that is a new one."""
        path = self.args.data / f"{user}.build"
        path.write_bytes(self.kit.clean.read_bytes() + user.encode())
        path.chmod(0o755)
        return path

    def hunt(self, user: str, build: Path, goals: list[str], addresses: list[str], until: str) -> None:
        """Has a user hunt for each goal in turn, with the real command."""
        plan = self.args.data / f"{user}.plan"
        plan.write_text("".join(f"{user} --build {build} {goal}\n" for goal in goals))
        # The tap shares this machine, and must not wait for a core.
        command = ["nice", self.kit.audit, "users", plan, "--reprise", self.kit.program, "--results", self.out / self.phase,
                   "--state", self.args.data / "users", "--until", self.args.data / until]
        self.processes.append((user, subprocess.Popen(command, env=self.farm.access(addresses))))

    def stop(self, until: str) -> None:
        (self.args.data / until).touch()

    def is_searching(self) -> bool:
        return any(not it["ending"] for it in self.farm.ask("/campaigns"))

    def finish(self, patience: float) -> None:
        """Waits for the users, and keeps what `check` needs of their campaigns."""
        wait_for(lambda: all(process.poll() is not None for _, process in self.processes), patience)
        diary.note(self.out / "exits.jsonl", statuses={user: process.poll() for user, process in self.processes})
        findings = []
        for hunt, _ in check.hunts(self.out / self.phase):
            diary.note(self.out / "audits.jsonl", **self.farm.ask(f"/campaigns/{hunt['campaign']}/audit"))
            if hunt["findings"]:
                results = self.farm.ask(f"/campaigns/{hunt['campaign']}/results")
                findings += [it | {"status": results["status"], "campaign": hunt["campaign"]} for it in results["findings"]
                             if it["campaign"] == results["status"]["id"]]
        for it in findings:
            it["build"] = {"user": "clean"}.get(kind := it["status"]["owner"].split("-")[0], kind)
        for it, replay in zip(findings, check.replay_all(self.kit, findings)):
            it["replay"] = replay
        (self.out / f"findings-{self.phase}.json").write_text(json.dumps(findings))
        sizes = "SELECT json_object_agg(relname, pg_total_relation_size(relid)) FROM pg_stat_user_tables"
        with open(self.out / "tables.json", "w") as tables:
            subprocess.run([POSTGRES / "psql", self.kit.database(self.args.database), "-Atc", sizes], stdout=tables)
        self.mark(f"{self.phase}-saved")


def trials(args: Namespace) -> None:
    """Time the first finding of each dear bug, on the whole farm and at each smaller size"""
    conductor, it = Conductor(args, "trials"), Trials(args)
    it.deliver_all(conductor.farm)
    for size in args.order:
        conductor.mark(f"{args.label}-{size}")
        if size == args.cores:
            it.on_farms([conductor.farm], size)
        else:
            it.on_small_farms(size)
        conductor.mark(f"{args.label}-{size}-over")
        it.keep_fittest()


def clean(args: Namespace) -> None:
    """Search the store without planted bugs. To stop early, make the file `clean-over` in --data"""
    conductor = Conductor(args, "clean")
    conductor.farm.gather(args.cores)
    conductor.photograph("clean")
    goals = {"clean-seeds": args.seeds and f"--seeds {args.first_seed}..{args.first_seed + args.seeds}",
             "clean-guided": args.guided and f"--guided --budget {args.guided}"}
    for user, goal in goals.items():
        if goal:
            conductor.hunt(user, args.kit.clean, [goal], args.coordinators, "clean-over")
    wait_for(conductor.is_searching, 120)
    wait_for(lambda: not conductor.is_searching(), 86_400)
    conductor.photograph("clean-over")
    conductor.finish(3600)


def flood(args: Namespace) -> None:
    """Hunt builds that often fail, among other users and through a tap"""
    conductor, kit = Conductor(args, "flood"), args.kit
    routes = [f"0.0.0.0:{tap.split(':')[1]}={to}" for tap, to in zip(taps(args), args.coordinators)]
    conductor.mark("tapping")
    atexit.register(subprocess.Popen([kit.audit, "tap", args.out / "record", *routes, "--tls", kit.tls]).kill)
    conductor.farm.gather(args.workers, "/tapped")
    # Any seeds of the clean phase now show what so many workers sustain.
    conductor.mark("tapped")
    wait_for(lambda: not conductor.is_searching(), 60)
    conductor.photograph("tapped-over")
    conductor.mark("flood")

    def floods(finished: bool) -> set[str]:
        campaigns = conductor.farm.ask("/campaigns")
        return {it["id"] for it in campaigns if it["goal"]["seeds"].startswith("0..") and it["finished"] == finished}

    for build, seeds in kit.failing(args).items():
        for number in range(args.floods):
            conductor.hunt(f"{build.name}-{number}", build, [f"--seeds 0..{seeds}"] * 20, taps(args), "flood-over")
        conductor.hunt(f"{build.name}-search", build, ["--budget 100000000"], taps(args), "crowd-over")
    wait_for(lambda: len(floods(finished=False)) == 2 * args.floods, 120)
    each = SEEDS_EACH * args.cores
    for number in range(args.users):
        user, first = f"user-{number}", args.first_seed + 100 * each * number
        ranges = [f"--seeds {it}..{it + each}" for it in range(first, first + 100 * each, each)]
        conductor.hunt(user, conductor.build_of(user), ranges, taps(args), "crowd-over")
    conductor.mark("crowd")
    time.sleep(args.seconds)
    conductor.photograph("crowd-over")
    conductor.stop("crowd-over")
    # Those that may have met a fault are to be compared in full.
    disturbed = floods(finished=False)
    wait_for(lambda: not disturbed & floods(finished=False), 180)
    conductor.photograph("flood-over")
    conductor.stop("flood-over")
    conductor.finish(90)
