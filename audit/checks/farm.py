"""What farm/audit leaves out: `farm up` on SQLite, guided hunts, tokens, the sandbox, the canary."""

import os
import random
import shutil
import signal
import time
import urllib.error
import urllib.request
from pathlib import Path

from checks.commands import HUNT, has_fields
from checks.replay import fingerprint
from checks.state import guided_results_hold, results, same_results, undisturbed
from disks import FragileDisk, SmallDisk
from trial import descendants, is_alive, promise, send, together, wait_for


class Farm:
    def __init__(self, t, workers=2):
        self.t, self.workers = t, workers
        self.up("--listen=127.0.0.1:0")
        self.url, self.token = self.said["url"], self.said["token"]

    def up(self, *words):
        self.process = self.t.start_reprise(
            "farm", "up", "--workers", self.workers, *words, state="farm"
        )
        self.said = self.process.ready()
        self.t.cleanup.callback(self.kill)

    def kill(self):
        for pid in [self.process.pid, *descendants(self.process.pid)] * self.process.is_running():
            send(pid, signal.SIGKILL)
        self.process.wait()

    def start(self, *words, token=None, **options):
        environment = {"REPRISE_TOKEN": self.token if token is None else token}
        return self.t.start_reprise(*words, "--farm", self.url, env=environment, **options)

    def ask(self, *words, status=None, **options):
        return self.start(*words, **options).answer(status)

    def checked(self):
        return self.ask("farm", "status", status=0)["seeds_checked"]

    def progress(self):
        before = self.checked()
        wait_for("results", lambda: self.checked() > before)

    def parts(self, word):
        def is_part(pid):
            try:
                return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:3] == ["farm", word]
            except OSError:
                return False

        return list(filter(is_part, descendants(self.process.pid)))

    def http(self, path, token=None, body=None):
        headers = {"authorization": f"Bearer {token}"} if token else {}
        request = urllib.request.Request(
            self.url + path, body, headers | {"content-type": "application/json"}
        )
        try:
            status = urllib.request.urlopen(request, timeout=60).status
        except urllib.error.HTTPError as error:
            status = error.code
        except OSError:
            status = "closed"
        self.t.record(http=path, body=body and body[:100], status=status)
        return status


def copied(t, farm, campaign, state):
    """Its results as a newcomer gets them, who then needs no farm."""
    listed = farm.ask("seeds", campaign, state=f"{state}-list", status=0)["failing"]
    farm.ask("report", campaign, state=state, status=0)
    copy = results(t, campaign, state=state)
    t.same("the farm's own list", listed, copy["failing"])
    return copy


@promise
def crashes_lose_nothing(t):
    """Workers, the coordinator or the whole farm may die: results are those of a local hunt."""
    words = [*t.subjects.build("two"), "--seeds=0..4000"]
    guided = [*t.subjects.build("half-fixed"), "--guided", "--seeds=0..100"]
    wanted = undisturbed(t, *words)
    farm, dice = Farm(t, workers=3), random.Random(1)
    hunts = [farm.start("hunt", *it, state=f"user-{nth}") for nth, it in enumerate([words, guided])]
    farm.progress()
    faults = ["work", "serve", "hand", "all", "work", "serve", "hand", "serve"]
    met = 0
    for fault in faults:
        met += any(it.is_running() for it in hunts)
        t.record(fault=fault)
        if fault == "all":
            farm.kill()
            farm.up()
            t.same(
                "after a restart", (farm.said["url"], farm.said["token"]), (farm.url, farm.token)
            )
        else:
            victims = wait_for(
                f"a process to {fault}",
                lambda: farm.parts(fault)
                or (
                    fault == "hand"
                    and [it for pid in farm.parts("work") for it in descendants(pid)]
                ),
            )
            send(dice.choice(victims), signal.SIGKILL)
        time.sleep(dice.uniform(0.5, 1.5))
    t.same("faults that met a hunt", met, len(faults))
    for nth, hunt in enumerate(hunts):
        answer = hunt.answer(1)
        has_fields(t, answer, HUNT)
        copy = copied(t, farm, answer["campaign"], f"colleague-{nth}")
        if answer["guided"]:
            guided_results_hold(t, copy, [], state=f"colleague-{nth}")
        else:
            same_results(t, copy, wanted)
        for found in answer["findings"]:
            t.same(
                "a farm's finding",
                fingerprint(t, found["id"], state=f"user-{nth}"),
                fingerprint(t, found["plan"], *[words, guided][nth][:2]),
            )
    farm.ask("farm", "audit", status=0)
    t.same("workers started again", len(farm.parts("work")), 3)
    everyone = descendants(farm.process.pid)
    farm.process.signal(signal.SIGTERM)
    t.same("farm up's exit status", farm.process.wait(), 0)
    wait_for("all its processes to end", lambda: not any(map(is_alive, everyone)), patience=30)


@promise
def power_cut(t):
    """A farm whose machine loses power keeps its tokens, and all that it had said was recorded."""
    words = [*t.subjects.build("two"), "--seeds=0..4000"]
    wanted, disk = undisturbed(t, *words), FragileDisk(t, t.directory / "farm")
    farm = Farm(t)
    hunt = farm.start("hunt", *words)
    for _ in range(2):
        farm.progress()
        recorded, everyone = farm.checked(), descendants(farm.process.pid)
        farm.kill()
        t.require(hunt.is_running(), "the hunt ended before the power cut")
        wait_for("its processes to end", lambda: not any(map(is_alive, everyone)))
        t.require(disk.lose_power(), "the power cut lost nothing")
        farm.up("--listen", farm.url.removeprefix("http://"))
        t.same("the token", farm.said["token"], farm.token)
        t.require(farm.checked() >= recorded, f"fewer than {recorded} results are left")
    same_results(t, copied(t, farm, hunt.answer(1)["campaign"], "colleague"), wanted)
    farm.ask("farm", "audit", status=0)


@promise
def full_disk(t):
    """While the farm's disk is full, clients repeat their requests, and nothing is lost."""
    words = [*t.subjects.build("two"), "--seeds=0..6000"]
    wanted, disk = undisturbed(t, *words), SmallDisk(t, "farm", 128)
    farm = Farm(t)
    hunt = farm.start("hunt", *words)
    farm.progress()
    disk.fill()
    wait_for("the coordinator to be unready", lambda: farm.http("/readyz") == 503, patience=60)
    t.require(hunt.is_running(), "the hunt ended on a full disk")
    send(farm.parts("work")[0], signal.SIGKILL)
    time.sleep(3)
    disk.free()
    same_results(t, copied(t, farm, hunt.answer(1)["campaign"], "colleague"), wanted)
    farm.ask("farm", "audit", status=0)


@promise
def late_failures(t):
    """A worker that wakes after its lease has expired changes neither results nor statistics."""
    words = [*t.subjects.build("two"), "--seeds=0..4000"]
    wanted, farm = undisturbed(t, *words), Farm(t, workers=1)
    hunt, [worker] = farm.start("hunt", *words), farm.said["worker_pids"]

    def expired():
        return farm.ask("farm", "status", status=0)["leases_expired"]

    for _ in range(2):
        farm.progress()
        before = expired()
        # So that it has failures which it has not yet reported.
        time.sleep(0.1)
        send(worker, signal.SIGSTOP)
        wait_for("its lease to expire", lambda: expired() > before, patience=90)
        send(worker, signal.SIGCONT)
    same_results(t, copied(t, farm, hunt.answer(1)["campaign"], "colleague"), wanted)
    farm.ask("farm", "audit", status=0)


@promise
def forty_users(t):
    """Forty users hunt at once, and each gets exactly the results of their own seeds."""
    buggy, farm = t.subjects.build("common"), Farm(t)
    has_fields(t, farm.said, {"url": str, "token": str, "worker_pids": list})
    t.same("worker_pids", sorted(farm.said["worker_pids"]), sorted(farm.parts("work")))
    failing = undisturbed(t, *buggy, "--seeds=0..2100")["failing"]

    def use(nth):
        mine = {
            "token": farm.ask("farm", "token", "create", f"user{nth}")["token"],
            "state": f"user-{nth}",
        }
        seeds = range(nth * 50, nth * 50 + 100)
        hunt = farm.ask("hunt", *buggy, f"--seeds={seeds.start}..{seeds.stop}", status=1, **mine)
        t.same(
            "failing",
            farm.ask("seeds", hunt["campaign"], **mine)["failing"],
            [it for it in failing if int(it) in seeds],
        )
        t.same("seeds_checked", hunt["seeds_checked"], 100)
        return [it["id"] for it in hunt["findings"]]

    t.same("IDs for the one bug", len({it for ids in together(use, range(40)) for it in ids}), 1)


@promise
def like_a_local_hunt(t):
    """Limits, profiles, large seeds, leaks, deaths and stopping all work on a farm as they do here."""
    clean, buggy, farm = t.subjects.build("clean"), t.subjects.build("common"), Farm(t)
    endless = "--seeds=0..1000000000"
    t.same(
        "seeds_checked", farm.ask("hunt", *clean, "--seeds=0..100", status=0)["seeds_checked"], 100
    )
    farm.ask("hunt", *clean, endless, "--budget=1", status=0)
    t.same(
        "shrunk",
        farm.ask("hunt", *buggy, endless, "--first", status=1)["findings"][0]["shrunk"],
        True,
    )
    for first in 2**63 - 20, 2**64 - 41:
        words = [*buggy, f"--seeds={first}..{first + 40}"]
        campaign = farm.ask("hunt", *words, status=1)["campaign"]
        same_results(t, copied(t, farm, campaign, "colleague"), undisturbed(t, *words))
    for mistake in "hasher", "file", "static", "heap_address", "segfault", "exit", "deadlock":
        words = [
            "hunt",
            *clean,
            "--seeds=0..4",
            "--profile",
            t.file("p.toml", f"settings.{mistake} = 1"),
        ]
        there, here = (
            [(it["kind"], it["property"], it["symptom"]) for it in hunt["findings"]]
            for hunt in (farm.ask(*words, status=1), t.reprise(*words, "--jobs=2", state="here"))
        )
        t.same(mistake, there, here)
    farm.ask("hunt", *clean, "--profile", t.file("p.toml", "nonsense = 1"), status=2)

    hunt = farm.start("hunt", *clean, endless)
    farm.progress()
    hunt.signal(signal.SIGINT)
    t.same("after Ctrl-C", hunt.answer(0)["status"], "stopped")
    campaign = farm.ask("hunt", *clean, endless, "--detach", status=0)["campaign"]
    watcher = farm.start("hunt", "--resume", campaign, state="watcher")
    farm.progress()
    farm.ask("farm", "cancel", campaign, status=0)
    watcher.answer(2)
    t.require(farm.ask("report", campaign)["seeds_checked"], "a cancelled campaign kept nothing")
    farm.ask("farm", "audit", status=0)


@promise
def two_farms(t):
    """The copy of one farm's campaign is not hidden by another's of the same number."""
    buggy, wanted = t.subjects.build("common"), []
    for seeds in "0..20", "20..40":
        farm = Farm(t, workers=1)
        wanted.append(
            farm.ask("seeds", farm.ask("hunt", *buggy, "--seeds", seeds, status=1)["campaign"])[
                "failing"
            ]
        )
        farm.kill()
        shutil.rmtree(t.directory / "farm")
    names = [it["campaign"] for it in t.reprise("campaigns")["campaigns"]]
    t.same(
        f"the seeds of {names}",
        sorted(t.reprise("seeds", it)["failing"] for it in names),
        sorted(wanted),
    )


@promise
def strangers(t):
    """A token opens only what its role allows, a bad request is refused, and a build is confined."""
    clean, farm = t.subjects.build("clean"), Farm(t, workers=1)
    one, other = (farm.ask("farm", "token", "create", it, status=0) for it in ("one", "other"))
    worker, submit = farm.said["worker_token"], [
        "hunt",
        *clean,
        "--seeds=0..1000000000",
        "--detach",
    ]
    campaign = farm.ask(*submit, token=one["token"], status=0)["campaign"]
    for token in "", "0" * 32, one["token"][:-1], worker:
        for words in submit, ["seeds", campaign], ["campaigns"], ["farm", "cancel", campaign]:
            farm.ask(*words, token=token, status=2)
        for path in "/metrics", "/v1/overview", "/v1/tokens":
            t.require(farm.http(path, token) in (401, 403), f"{path} is open to {token!r}")
    for words in (
        ["cancel", campaign],
        ["token", "create", "me", "--role=admin"],
        ["token", "list"],
        ["work"],
    ):
        farm.ask("farm", *words, token=other["token"], status=2)
    farm.ask("seeds", campaign, token=other["token"], status=0)
    t.same("open paths", [farm.http("/healthz"), farm.http("/readyz")], [200, 200])
    t.same("/metrics", farm.http("/metrics", one["token"]), 200)
    for path, token in ("/v1/campaigns", one["token"]), ("/v1/exchange", worker):
        for body in b"{", b"{}", b"[]", b"\xff" * 100, b"[" * 100000:
            t.same(f"{path} with {body!r:.12}", farm.http(path, token, body), 400)
        t.require(
            farm.http(path, token, bytes(9 << 20)) in (400, 413, "closed"), "9 MiB were taken"
        )
    farm.ask("farm", "cancel", campaign, token=one["token"], status=0)
    farm.ask("farm", "token", "revoke", one["id"], status=0)
    time.sleep(2)
    t.same("a revoked token", farm.http("/metrics", one["token"]), 401)
    record = b"".join(it.read_bytes() for it in (t.directory / "farm/farm").glob("record.sqlite*"))
    t.require(other["token"].encode() not in record, "a token is stored as it is")

    hostile, loot = t.subjects.build("hostile"), Path("/tmp/reprise-audit-escape")
    send(farm.said["worker_pids"][0], signal.SIGSTOP)
    campaign = farm.ask("hunt", *hostile, "--seeds=0..4", "--detach", status=0)["campaign"]
    t.require(loot.exists(), "the hostile build did no harm even outside the sandbox")
    os.unlink(loot)
    send(farm.said["worker_pids"][0], signal.SIGCONT)
    farm.ask("hunt", "--resume", campaign)
    t.require(not loot.exists(), "a build wrote a file on a worker")


@promise
def deployed_by_hand(t):
    """`farm serve` and `farm work` make a farm over TLS, whose workers need no sound disk."""
    certify = (
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out crt -subj /CN=farm"
        " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    t.same("openssl", t.start("openssl", *certify.split()).wait(), 0)
    database = "--database=farm.sqlite"
    user, worker = (
        {
            "REPRISE_TOKEN": t.reprise(
                "farm", "token", "create", it, "--role", it, database, status=0
            )["token"]
        }
        for it in ("user", "worker")
    )
    serve = ["--listen=127.0.0.1:0", "--canary-every=2", "--tls-certificate=crt", "--tls-key=key"]
    url = t.start_reprise("farm", "serve", database, *serve).ready()["url"]
    farm, disk = ["--farm", url, "--farm-ca=crt"], SmallDisk(t, "worker", 64)
    stranger = t.start_reprise("campaigns", "--farm", url, env=user)

    words = [*t.subjects.build("common"), "--seeds=0..100"]
    wanted = undisturbed(t, *words)
    for harm in "none", "damaged", "full":
        for file in filter(Path.is_file, disk.path.rglob("*")):
            file.write_bytes(bytes(file.stat().st_size)) if harm == "damaged" else file.unlink()
        if harm == "full":
            disk.fill()
        hand = t.start_reprise("farm", "work", *farm, "--jobs=1", state="worker", env=worker)
        campaign = t.reprise("hunt", *words, *farm, env=user, status=1)["campaign"]
        same_results(t, results(t, campaign), wanted)
        canary = wait_for(
            "a canary", lambda: t.reprise("farm", "status", *farm, env=user)["canary"], 60
        )
        t.same("healthy", canary["healthy"], True)
        t.reprise("hunt", "--resume", canary["campaign"], *farm, env=user, status=1)
        hand.signal(signal.SIGTERM)
        t.same("a worker's exit status", hand.wait(), 0)
    stranger.answer(2)
