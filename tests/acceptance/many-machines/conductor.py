"""The users' machine, which sets the pace. Faults are somebody else's to make, during the flood."""

import http.client
import json
import os
import resource
import ssl
import subprocess
import time

import check
import diary
from kit import taps, urls
from parts import POSTGRES

# How long the last few workers are waited for.
STRAGGLERS = 20
# A user's hunt has this many seeds for each worker, so that it takes about a minute among forty.
SEEDS_EACH = 4


class Farm:
    """The coordinators, asked directly."""

    def __init__(self, args, token):
        self.addresses, self.token = list(args.coordinators), token
        self.tls = ssl.create_default_context(cafile=args.kit.authority)

    def ask_one(self, address, path, body=None):
        connection = http.client.HTTPSConnection(address, context=self.tls, timeout=6)
        try:
            connection.request("POST" if body else "GET", path, body, {"authorization": f"Bearer {self.token}"})
            answer = connection.getresponse()
            text = answer.read().decode()
        except http.client.HTTPException as error:
            raise OSError(error) from error
        finally:
            connection.close()
        if answer.status != 200:
            raise OSError(text)
        return text

    def ask(self, path, body=None):
        for _ in range(600):
            address, *others = self.addresses
            try:
                return json.loads(self.ask_one(address, "/v1" + path, body and json.dumps(body)))
            except OSError:
                self.addresses = [*others, address]
                time.sleep(0.2)
        raise OSError(f"no coordinator answers {path}")

    def progress(self):
        counts = "seeds_checked", "seeds_failed", "leases", "findings", "findings_shrunk", "finished"
        return {f"{it['id']}-{it['nonce']:08x}": [it["owner"], it["cpu"]["secs"], *map(it.get, counts)]
                for it in self.ask("/campaigns")}

    def metrics(self, address):
        lines = self.ask_one(address, "/metrics").splitlines()
        wanted = (it.rsplit(" ", 1) for it in lines if it.startswith("reprise_") and "user=" not in it)
        return {name.removeprefix("reprise_"): float(value) for name, value in wanted}


class Conductor:
    def __init__(self, args):
        self.args, self.kit, self.out = args, args.kit, args.out
        self.processes, self.next_seed = [], args.first_seed
        create = [self.kit.program, "farm", "token", "create", "admin", "--role=admin",
                  "--database", self.kit.database(args.database), "--encrypted-network"]
        while (made := subprocess.run(create, capture_output=True, text=True)).returncode:
            time.sleep(1)
        self.farm = Farm(args, made.stdout.strip())
        self.farm.ask("/tokens", {"name": "workers", "role": "worker", "secret": self.kit.secret.read_text()})
        diary.keep(self.out / "campaigns.jsonl", 0.5, self.farm.progress)
        for number, address in enumerate(args.coordinators):
            diary.keep(self.out / f"metrics-{number}.jsonl", 5, lambda at=address: self.farm.metrics(at))

    def mark(self, name):
        diary.note(self.out / "marks.jsonl", name=name)
        return time.time()

    def photograph(self, name):
        self.mark(name)
        (self.out / f"overview-{name}.json").write_text(json.dumps(self.farm.ask("/overview")))

    def build_of(self, user):
        """The clean build with a name after its end. To a farm that is a wholly new one."""
        path = self.args.data / f"{user}.build"
        path.write_bytes(self.kit.clean.read_bytes() + user.encode())
        path.chmod(0o755)
        return path

    def fresh(self, count):
        self.next_seed += count
        return f"--seeds {self.next_seed - count}..{self.next_seed}"

    def access(self, addresses):
        farm = {"REPRISE_FARM": urls(addresses), "REPRISE_TOKEN": self.farm.token, "REPRISE_FARM_CA": self.kit.authority}
        return os.environ | farm

    def hunt(self, user, build, goals, addresses, until):
        """Has a user hunt for each goal in turn, with the real command."""
        plan = self.args.data / f"{user}.plan"
        plan.write_text("".join(f"{user} --build {build} {goal}\n" for goal in goals))
        command = [self.kit.audit, "users", plan, "--reprise", self.kit.program, "--results", self.out / "results",
                   "--state", self.args.data / "users", "--until", self.args.data / until]
        self.processes.append((user, subprocess.Popen(command, env=self.access(addresses))))

    def stop(self, until):
        (self.args.data / until).touch()

    def living(self):
        return [it for it in self.farm.ask("/overview")["workers"] if it["alive"]]

    def gather(self, suffix):
        """Waits for all workers, or for most of them and then a while."""
        def count():
            return sum(it["name"].endswith(suffix) for it in self.living())

        wait_for(lambda: count() > 0, 600)
        wait_for(lambda: count() >= 0.9 * self.args.workers, 3 * STRAGGLERS)
        wait_for(lambda: count() >= self.args.workers, STRAGGLERS)

    def trials(self, size):
        args = self.args
        wait_for(lambda: sum(it["cores"] for it in self.living()) >= size, 1800)
        for label, options in [("shared", []), ("isolated", ["--isolated"])][:1 + (size in args.isolated_at)]:
            self.mark(f"{label}-{size}")
            for builds in sorted(self.kit.trials.iterdir()):
                command = [self.kit.xtask, "search-cost", "run", "--driver", self.kit.program, "--builds", builds,
                           "--farm", urls(args.coordinators), "--label", label, "--out", self.out / "trials.jsonl",
                           "--trials=3", f"--cap={args.cap}", "--properties=linearizability,liveness", "--", *options]
                subprocess.run(command, env=self.access(args.coordinators), cwd=args.data, check=True)
            self.mark(f"{label}-{size}-over")

    def clean(self):
        args = self.args
        self.mark("clean")
        wait_for(lambda: len(self.living()) >= args.workers, 3 * STRAGGLERS)
        goals = {"clean-seeds": self.fresh(args.clean_seeds), "clean-guided": f"--guided --budget {args.clean_guided}"}
        for user, goal in goals.items():
            self.hunt(user, self.kit.clean, [goal], args.coordinators, "never")
        for _, process in self.processes:
            process.wait()
        self.photograph("clean-over")

    def open_tap(self):
        routes = [f"0.0.0.0:{tap.split(':')[1]}={to}" for tap, to in zip(taps(self.args), self.args.coordinators)]
        tap = subprocess.Popen([self.kit.audit, "tap", self.args.data / "record", *routes, "--tls", self.kit.tls])
        self.gather("/tapped")
        return tap

    def flood(self):
        """Floods have the whole farm at first and at last. In between, the other users come."""
        args, start = self.args, self.mark("flood")

        def reach(part):
            time.sleep(max(0, start + part * args.flood - time.time()))

        def whole_floods():
            return {hunt["build_id"] for hunt, _ in check.hunts(self.out) if hunt["first_seed"] == "0"}

        for build in self.kit.failing:
            for number in range(args.floods):
                goals = [f"--seeds 0..{args.flood_seeds}"] * 20
                self.hunt(f"{build.name}-{number}", build, goals, taps(args), "flood-over")
            self.hunt(f"{build.name}-search", build, ["--budget 100000000"], taps(args), "flood-over")
        for number in range(args.users):
            user, ranges = f"user-{number}", [self.fresh(SEEDS_EACH * args.workers) for _ in range(100)]
            build = self.build_of(user)
            reach((1 + number / args.users) / 16)
            self.hunt(user, build, ranges, taps(args), "crowd-over")
        self.mark("crowd")
        reach(7 / 8)
        self.photograph("crowd-over")
        self.stop("crowd-over")
        reach(1)
        wait_for(lambda: len(whole_floods()) == len(self.kit.failing), 120)
        self.photograph("flood-over")
        self.stop("flood-over")

    def finish(self):
        """This needs no workers."""
        wait_for(lambda: all(process.poll() is not None for _, process in self.processes), 90)
        diary.note(self.out / "exits.jsonl", statuses={user: process.poll() for user, process in self.processes})
        findings = []
        for hunt, _ in check.hunts(self.out):
            diary.note(self.out / "audits.jsonl", **self.farm.ask(f"/campaigns/{hunt['campaign']}/audit"))
            if hunt["findings"]:
                results = self.farm.ask(f"/campaigns/{hunt['campaign']}/results")
                findings += [it | {"status": results["status"], "campaign": hunt["campaign"]} for it in results["findings"]
                             if it["campaign"] == results["status"]["id"]]
        for it in findings:
            it["build"] = {"user": "clean"}.get(kind := it["status"]["owner"].split("-")[0], kind)
        for it, replay in zip(findings, check.replay_all(self.kit, findings)):
            it["replay"] = replay
        (self.out / "findings.json").write_text(json.dumps(findings))
        sizes = "SELECT json_object_agg(relname, pg_total_relation_size(relid)) FROM pg_stat_user_tables"
        with open(self.out / "tables.json", "w") as tables:
            subprocess.run([POSTGRES / "psql", self.kit.database(self.args.database), "-Atc", sizes], stdout=tables)
        self.mark("end")


def wait_for(condition, seconds):
    deadline = time.time() + seconds
    while not condition() and time.time() < deadline:
        time.sleep(1)


def users(args):
    """Be the users and the tap, and lead the run. The tap's record is left in --data"""
    diary.begin(args.out, "users", 2)
    # The tap holds two connections for each worker.
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    conductor = Conductor(args)
    conductor.mark("ready")
    for size in args.sizes:
        conductor.trials(size)
    if args.clean_seeds:
        conductor.clean()
    if not args.flood:
        return conductor.finish()
    tap = conductor.open_tap()
    conductor.flood()
    conductor.finish()
    tap.kill()
