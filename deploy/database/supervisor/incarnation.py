"""One incarnation of a member: it waits, catches up and serves, until it has to start over."""

import fcntl
import json
import logging
import os
import secrets
import shutil
import subprocess
import sys
import time

from . import certificate, child, copy, etcd, patroni, server, web
from .watch import Observation, Watch

TICK_SECONDS = 0.5
# Well over what Patroni needs for a failover, so that it always has the first try.
LEADERLESS_SECONDS = 60
# The leader of a cold start may have much log to replay.
RECOVERY_SECONDS = 900
# etcd allocates this much as it starts.
ETCD_BYTES = 128 << 20


class StartOver(Exception):
    """The member must stop everything, and wait as if it had just been started."""


def run_forever(settings):
    os.umask(0o077)
    settings.directory.mkdir(parents=True, exist_ok=True)
    os.chdir(settings.directory)
    try:
        fcntl.flock(os.open(".", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit(f"another member is running in {settings.directory}")
    api = patroni.reserve_address()
    incarnation = Incarnation(settings, api)
    server.start(settings.listening(settings.me.status), ["/"],
                 lambda _: (200, json.dumps(incarnation.status).encode() + b"\n"))
    server.start(settings.listening(settings.me.patroni), patroni.PUBLIC_PATHS,
                 lambda path: web.request(api, path))
    while True:
        try:
            incarnation.run()
        except (StartOver, OSError, subprocess.CalledProcessError) as reason:
            logging.warning("starting over: %s", reason)
        finally:
            incarnation.end()
        incarnation = Incarnation(settings, api)
        time.sleep(1)


class Incarnation:
    def __init__(self, settings, api):
        self.settings = settings
        self.api = api
        self.status = {"life": secrets.token_hex(8), "state": "starting"}
        self.etcd = self.patroni = self.fetch = None
        # From the first look that found none, so that time spent frozen does not count.
        self.leaderless_since = None

    def become(self, state, **facts):
        if state != self.status["state"]:
            logging.info("%s %s", state, facts or "")
        self.status = self.status | facts | {"state": state}

    def run(self):
        settings = self.settings
        patroni.kill_postgres(settings)
        etcd.forget(settings)
        copy.finish_adopting(settings)
        copy.clear_incoming(settings)
        while self.free_bytes() < 2 * settings.reserve_bytes + ETCD_BYTES:
            self.become("out of disk")
            time.sleep(1)
        hosts = [member.host for member in settings.members]
        certificate.install(settings.directory, settings.admin_password, hosts)
        self.become("waiting", position=copy.position(settings),
                    generation=copy.highest_generation(settings))

        cold = self.enter_etcd()
        if cold and cold["leader"] == settings.me.name:
            self.await_promises(cold)
            copy.begin_generation(settings, cold["generation"])
            while not etcd.configure_patroni(settings, patroni.rules()):
                self.tick()
            self.become("leading a cold start")
            self.serve()
        while True:
            self.catch_up()
            self.serve()

    def end(self):
        self.become("stopping")
        child.stop(self.fetch)
        self.stop_database()
        child.stop(self.etcd, grace_seconds=3)

    def enter_etcd(self):
        """Returns the cold start that it takes part in, if any."""
        while True:
            # In this order: a cold start is published before it can have a primary.
            leadership = self.leadership()
            if cold := self.cold_start():
                copy.promise(self.settings, cold["generation"])
                self.become("in a cold start", cold_start=cold)
                self.etcd = etcd.bootstrap(self.settings, "-".join(cold["lives"]))
                return cold
            if leadership and (joined := etcd.join(self.settings, leadership.leader)):
                self.become("joining etcd")
                self.etcd, learner = joined
                while not etcd.promote(self.settings, learner):
                    self.tick()
                return None
            time.sleep(TICK_SECONDS)

    def cold_start(self):
        """An incarnation takes part in one at most, so of any two only one can gather a majority."""
        statuses = {member.name: web.ask(member.status, "/") for member in self.settings.members}
        if any(status and "position" in status and "generation" not in status
               for status in statuses.values()):
            raise StartOver("another member runs an older version; stop all three, and upgrade them")
        for status in filter(None, statuses.values()):
            if self.status["life"] in status.get("cold_start", {}).get("lives", []):
                return status["cold_start"]
        if not all(status and status["state"] == "waiting" for status in statuses.values()):
            return None
        return {
            "lives": [status["life"] for status in statuses.values()],
            "leader": max(statuses, key=lambda name: statuses[name]["position"]),
            "generation": max(status["generation"] for status in statuses.values()) + 1,
        }

    def await_promises(self, cold):
        """A member shows that it takes part only once it has promised the generation."""
        for member in self.settings.others:
            while (status := web.ask(member.status, "/") or {}).get("cold_start") != cold:
                if status and status["life"] not in cold["lives"]:
                    raise StartOver(f"{member.name} has left the cold start")
                self.tick()

    def catch_up(self):
        """Copies from one primary, begun and ended within one leadership."""
        self.become("catching up")
        while True:
            source = self.tick()
            if source is None or source.leader == self.settings.me:
                continue
            self.fetch = copy.start_fetching(self.settings, source.leader)
            while self.fetch.poll() is None and self.tick() in (source, None):
                pass
            child.stop(self.fetch)
            if self.fetch.returncode == 0 and self.tick() == source:
                copy.adopt_incoming(self.settings)
                return

    def serve(self):
        """Leaves things to Patroni, until it ends or hangs, or its copy cannot follow the primary."""
        self.patroni = patroni.start(self.settings, self.api)
        watch = Watch()
        has_granted = False
        while self.patroni.poll() is None:
            if leadership := self.tick():
                self.become("serving")
                if leadership.leader == self.settings.me and not has_granted:
                    has_granted = patroni.grant_statistics(self.settings)
            observation = self.look(leadership)
            if restart_reason := watch.restart_reason(time.monotonic(), observation):
                logging.warning(restart_reason)
                child.stop(self.patroni)
        self.stop_database()

    def look(self, leadership):
        health = patroni.health(self.api) or {}
        follows = leadership is not None and leadership.leader != self.settings.me
        return Observation(
            healthy=bool(health),
            responsive=patroni.is_responsive(self.settings, self.api),
            streaming=health.get("replication_state") == "streaming",
            replayed=health.get("xlog", {}).get("replayed_location"),
            primary_log_end=patroni.log_end(leadership.leader) if follows else None)

    def stop_database(self):
        child.stop(self.patroni, grace_seconds=15)
        patroni.kill_postgres(self.settings)

    def tick(self):
        """Waits a moment, makes the checks that hold in every state, and returns who leads."""
        time.sleep(TICK_SECONDS)
        if self.etcd.poll() is not None:
            raise StartOver("etcd ended")
        # A primary that cannot grow a table fails every write, yet looks healthy to Patroni.
        if self.free_bytes() < self.settings.reserve_bytes:
            raise StartOver("the disk is nearly full")
        leadership = self.leadership()
        if leadership is None:
            self.consider_a_cold_start()
        return leadership

    def consider_a_cold_start(self):
        self.leaderless_since = self.leaderless_since or time.monotonic()
        statuses = [web.ask(member.status, "/") for member in self.settings.others]
        others = {status and status["state"] for status in statuses}
        # Leaving gives up a vote, which only helps if a cold start can follow.
        if others & {None, "out of disk"}:
            return
        if others == {"waiting"}:
            timeout = 10
        elif "leading a cold start" in others | {self.status["state"]}:
            timeout = RECOVERY_SECONDS
        else:
            timeout = LEADERLESS_SECONDS
        if time.monotonic() - self.leaderless_since > timeout:
            raise StartOver("there is no primary, and all three members are here")

    def leadership(self):
        """The holder of the leader key, if it is running as the primary."""
        leadership = etcd.leadership(self.settings)
        if leadership and patroni.is_primary(leadership.leader):
            self.leaderless_since = None
            return leadership
        return None

    def free_bytes(self):
        return shutil.disk_usage(self.settings.directory).free
