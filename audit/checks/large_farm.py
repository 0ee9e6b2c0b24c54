"""What a farm does only when it has many workers, campaigns or builds (docs/farm-guarantees.md)."""

import http.client
import itertools
import json
import os
import shutil
import signal
import threading
import time
import urllib.request

from checks.farm import Farm, copied
from checks.hardware import FAKETIME
from checks.state import same_results, undisturbed
from trial import promise, send, together, wait_for


def call(t, url, token, body=None):
    """The coordinator's answer, or the reason why there was none."""
    headers = {"authorization": f"Bearer {token}", "content-type": "application/json"}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers)
    try:
        answer = json.load(urllib.request.urlopen(request, timeout=60))
    except (OSError, ValueError, http.client.HTTPException) as error:
        answer = error
    t.record(http=url, body=body, got=f"{answer!r:.300}")
    return answer


class Crowd:
    """Five hundred workers that run nothing. They make the farm pace itself as a large one."""

    def __init__(self, t, farm):
        self.t, self.farm, self.stopping = t, farm, threading.Event()
        threads = [threading.Thread(target=self.idle, args=[it]) for it in range(50)]
        for thread in threads:
            t.cleanup.callback(thread.join)
            thread.start()
        t.cleanup.callback(self.stopping.set)

    def idle(self, first):
        for nth in itertools.cycle(range(first, 500, 50)):
            if self.stopping.wait(0.5):
                return
            self.exchange(nth)

    def exchange(self, nth, want=0, holding=()):
        said = {"key": f"{nth:032x}", "name": f"idle{nth}", "machine": "crowd", "cores": 1}
        said |= {"want": want, "holding": holding, "builds": [], "pieces": []}
        orders = call(self.t, f"{self.farm.url}/v1/exchange", self.farm.said["worker_token"], said)
        return isinstance(orders, dict) and orders

    def lease(self, nth):
        def granted():
            return (self.exchange(nth, want=1) or {}).get("assignments")

        return wait_for("a lease", granted, patience=60)[0]["lease"]


@promise
def in_a_crowd(t):
    """At a large farm's pace, faults lose nothing, and a worker's next call tells of a cancellation."""
    words = [*t.subjects.build("two"), "--seeds=0..4000"]
    wanted, farm = undisturbed(t, *words), Farm(t, workers=4)
    crowd = Crowd(t, farm)

    def pause():
        return (crowd.exchange(0) or {}).get("again_in")

    wait_for("the pace of a large farm", lambda: pause() == {"secs": 2, "nanos": 0}, patience=60)
    hunt = farm.start("hunt", *words)
    farm.progress()
    # A tenth as many again take leases, and are never heard of again.
    together(crowd.lease, range(500, 550))
    for part in "work", "serve", "work", "serve":
        t.require(hunt.is_running(), "the hunt ended before its faults")
        send(wait_for(f"a process to {part}", lambda: farm.parts(part))[0], signal.SIGKILL)
        farm.progress()
    same_results(t, copied(t, farm, hunt.answer(1)["campaign"], "colleague"), wanted)

    endless = [*t.subjects.build("clean"), "--seeds=0..1000000000", "--detach"]
    campaign = farm.ask("hunt", *endless, status=0)["campaign"]
    lease = crowd.lease(550)
    farm.ask("farm", "cancel", campaign, status=0)
    orders = wait_for("orders", lambda: crowd.exchange(550, holding=[lease]))
    t.same("leases withdrawn", orders["withdrawn"], [lease])
    farm.ask("farm", "audit", status=0)


@promise
def many_campaigns(t):
    """The list has the running campaigns and the last hundred to finish, however early they began."""
    clean, farm = t.subjects.build("clean"), Farm(t)

    def listed():
        return {it["campaign"] for it in farm.ask("campaigns", status=0)["campaigns"]}

    long = farm.ask("hunt", *clean, "--seeds=0..1000000000", "--detach", status=0)["campaign"]
    for nth in range(105):
        short = farm.ask("hunt", *clean, f"--seeds={nth}..{nth + 1}", "--detach", status=0)["campaign"]
        farm.ask("farm", "cancel", short)
    t.require({long, short} <= listed(), "a running campaign or the latest is not listed")
    farm.ask("farm", "cancel", long, status=0)
    wait_for("it to finish", lambda: farm.ask("farm", "audit", long)["campaigns"][0]["finished"])
    t.require({long, short} <= listed(), "the last campaigns to finish are not listed")


@promise
def build_quota(t):
    """At the quota a user's spare builds go, or else the upload is refused. A finding's build stays."""
    database, servers = "--database=farm.sqlite", []
    tokens = {
        name: t.reprise("farm", "token", "create", name, "--role", role, database)["token"]
        for name, role in [("one", "user"), ("other", "user"), ("worker", "worker")]
    }

    def serve(address, *words, ahead="+0"):
        for server in servers:
            server.kill_all()
        clock = {"LD_PRELOAD": FAKETIME, "FAKETIME": ahead, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        words = ["farm", "serve", database, "--canary-every=0", "--listen", address, *words]
        servers.append(t.start_reprise(*words, env=clock))
        return servers[-1].ready()["url"]

    url = serve("127.0.0.1:0")
    address = url.removeprefix("http://")

    def start(user, *words, **options):
        return t.start_reprise(
            *words, "--farm", url, env={"REPRISE_TOKEN": tokens[user]}, **options
        )

    def hunt(name, subject="clean", user="one"):
        """Of a build that is made unlike all others by what follows its end."""
        with open(shutil.copy(t.subjects.build(subject)[1], t.directory / name), "ab") as build:
            build.write(os.urandom(4 << 20))
        return start(
            user, "hunt", f"--build=./{name}", "--seeds=0..8", state=f"{name}-state"
        ).answer()

    def size(hunt):
        """Asking counts as a use."""
        time.sleep(0.01)
        return call(t, f"{url}/v1/builds/{hunt['build_id']}/size", tokens["one"])

    def kept(*hunts):
        return [isinstance(size(it), int) for it in hunts]

    def is_refused(hunt):
        return hunt["exit"] == 2 and "quota" in hunt["error"]

    start("worker", "farm", "work", "--jobs=2")
    needed = hunt("needed", "common")
    room_for_three = f"--build-quota={int(3.5 * size(needed)) >> 20}"
    serve(address, room_for_three)
    rivals = together(lambda nth: hunt(f"rival{nth}"), range(8))
    t.same("of eight uploads at once, those refused", sum(map(is_refused, rivals)), 6)
    older, newer = [it for it in rivals if it["exit"] == 0]
    t.same("after refusals", kept(needed, older, newer), [True] * 3)
    t.same("another user's hunt", hunt("another", user="other")["exit"], 0)

    serve(address, room_for_three, ahead="+50m")
    t.require(is_refused(hunt("early")), "a build made way within an hour of its use")
    serve(address, room_for_three, ahead="+2h")
    latest = hunt("latest")
    t.same("two hours later", kept(needed, older, newer, latest), [True, False, True, True])

    serve(address, room_for_three, ahead="+8d")
    wait_for("builds to be collected", lambda: servers[-1].stderr().count("collected") >= 3, 60)
    t.same("eight days later", kept(needed, newer, latest), [True, False, False])
    start("other", "report", needed["campaign"], state="newcomer").answer(0)
    t.reprise("replay", needed["findings"][0]["id"], state="newcomer", status=1)
