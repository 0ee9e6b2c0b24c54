"""Two coordinators behind a tap, three workers and three users, on a database of three members."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request

import psutil

from cluster import PASSWORD, wait_for

LEASE_LIFE = "8"
# Users check these again and again, so that one local hunt speaks for all their campaigns.
SEEDS = "0..1500"
COORDINATORS = [7700, 7701]
# Each has its own ports on the tap, so that the firewall can tell them apart.
CALLERS = {"users": 7710, "east": 7720, "west": 7730, "north": 7740}
WORKERS = ["east", "west", "north"]
ILLEGAL_INSTRUCTION = b"\x0f\x0b"


def ports(caller):
    return [CALLERS[caller] + i for i in range(len(COORDINATORS))]


def urls(caller):
    return ",".join(f"http://127.0.0.1:{port}" for port in ports(caller))


class Farm:
    def __init__(self, given, directory, members):
        self.given, self.directory = given, directory
        hosts = ",".join(member.postgres for member in members)
        self.database = f"postgres://farm@{hosts}/farm"
        self.environment = os.environ | {"PGPASSWORD": PASSWORD}
        self.processes = {}

    def start(self, name, *command, **environment):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), cwd=self.directory, env=self.environment | environment,
                stdout=log, stderr=log)

    def token(self, role):
        command = ["farm", "token", "create", role, "--role", role, "--database", self.database]
        return subprocess.run([self.given.reprise, *command], cwd=self.directory, check=True,
                              env=self.environment, capture_output=True, text=True).stdout.strip()

    def open(self, repeaters):
        self.admin, self.worker = self.token("admin"), self.token("worker")
        (self.directory / "record").touch()
        routes = [f"127.0.0.1:{port}=127.0.0.1:{behind}"
                  for caller in CALLERS for port, behind in zip(ports(caller), COORDINATORS)]
        self.start("tap", self.given.audit, "tap", "record", *routes)
        for port in COORDINATORS:
            self.serve(port)
        for name in WORKERS:
            self.work(name)
        hunt = f"--build {self.given.build} --seeds"
        plan = [f"shrinking {hunt} {SEEDS}", f"plain {hunt} {SEEDS} --no-shrink"]
        plan *= 1000 if repeaters else 0
        plan.append(f"cancelling {hunt} 0..1000000000 --no-shrink")
        (self.directory / "plan").write_text("\n".join(plan))
        self.start("users", self.given.audit, "users", "plan", "--reprise", self.given.reprise,
                   "--results=results", "--state=users", "--until=enough",
                   REPRISE_FARM=urls("users"), REPRISE_TOKEN=self.admin)
        self.progress(*WORKERS)

    def serve(self, port):
        self.start(port, self.given.reprise, "farm", "serve", f"--listen=127.0.0.1:{port}",
                   "--database", self.database, "--lease-life", LEASE_LIFE)

    def work(self, name):
        self.start(name, self.given.reprise, "farm", "work", "--farm", urls(name), "--jobs=1",
                   "--state", name, "--name", name, "--machine", name, REPRISE_TOKEN=self.worker)

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def wipe(self, name):
        self.kill(name)
        shutil.rmtree(self.directory / name)

    def freeze(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def thaw(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def cut(self, name, lose):
        """Loses a worker's "answers" while its requests still arrive, or else its "requests"."""
        rule = "tcp %s {%d, %d} drop;" % ({"answers": "sport", "requests": "dport"}[lose], *ports(name))
        table = f"table ip worker {{ chain out {{ type filter hook output priority 0; {rule} }}; }}"
        subprocess.run(["nft", table], check=True)

    def heal(self):
        subprocess.run(["nft", "delete table ip worker"], check=True)

    def crash_a_run(self, name):
        """Spoils the code in the memory of a worker's builds, as a bad chip might.

        Gives the seeds that this makes fail, and that never will again, from the worker's spool.
        """
        symbols = subprocess.run(["nm", "-C", self.given.build], capture_output=True, text=True)
        handlers = re.findall(r"^(\w+) t .*reprise_testbed::node", symbols.stdout, re.I | re.M)
        for process in psutil.Process(self.processes[name].pid).children(recursive=True):
            with contextlib.suppress(psutil.Error, OSError, StopIteration):
                if process.username() == "nobody":
                    maps = process.memory_maps(grouped=False)
                    code = next(it for it in maps if "reprise-build" in it.path)
                    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
                        for handler in handlers:
                            memory.seek(int(code.addr.split("-")[0], 16) + int(handler, 16))
                            memory.write(ILLEGAL_INSTRUCTION)
        time.sleep(1.5)
        seeds = set()
        for file in (self.directory / name).glob("workers/*/spool/*.json"):
            for piece in json.loads(file.read_text())["pieces"]:
                failures = piece["batch"]["failures"]
                seeds |= {seed for seed, it in failures if it["class"]["kind"] == "nondeterminism"}
        return seeds

    def failing(self):
        results = (self.directory / "results").glob("*.json")
        return {seed for it in results for seed in json.loads(it.read_text().split("\n")[1])["failing"]}

    def await_expiry(self, *names):
        request = urllib.request.Request(f"http://127.0.0.1:{COORDINATORS[0]}/v1/overview",
                                         headers={"authorization": f"Bearer {self.admin}"})

        def expired():
            try:
                overview = json.load(urllib.request.urlopen(request, timeout=10))
            except OSError:
                return False
            workers = [it for it in overview["workers"] if it["name"] in names]
            return overview["leases_expired"] and not any(it["alive"] or it["leases"] for it in workers)

        wait_for(f"the leases of {names} to expire", expired)

    def await_failures(self, since, is_enough):
        """Waits until the workers that have had failures acknowledged, each with those seeds, will do."""
        heard = {}
        with open(self.directory / "record") as record:

            def look():
                while (line := record.readline()).endswith("\n"):
                    call = line.startswith('{"sent"') and json.loads(line)
                    it = call and call["sent"] > since and call["call"].get("exchange")
                    for piece in it["pieces"] if it and it["orders"] else []:
                        for seed in piece["failing"]:
                            heard.setdefault(it["worker"], set()).add(str(seed))
                # The tap may be halfway through a line.
                record.seek(record.tell() - len(line.encode()))
                return is_enough(heard)

            wait_for("failures to be acknowledged", look)

    def progress(self, *names):
        """Waits until each of these workers, or else anyone, has had failures acknowledged anew."""
        self.await_failures(time.time(), lambda heard: heard and heard.keys() >= set(names))

    def await_report(self, name, seeds):
        self.await_failures(0, lambda heard: seeds <= heard.get(name, set()))

    def finish(self):
        (self.directory / "enough").touch()
        wait_for("the users to finish", lambda: self.processes["users"].poll() is not None)
        assert self.processes["users"].returncode == 0, (self.directory / "users.log").read_text()

    def judge(self):
        self.close()
        wait_for("the local hunt", (self.directory / "../local").exists)
        command = [self.given.audit, "judge", "record", "--lease-life", LEASE_LIFE, "--local=../local"]
        verdict = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        return verdict.returncode == 0, verdict.stdout + verdict.stderr

    def close(self):
        (self.directory / "enough").touch()
        for name in self.processes:
            self.kill(name)
