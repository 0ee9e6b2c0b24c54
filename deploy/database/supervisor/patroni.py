"""Patroni, and the PostgreSQL under it."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import yaml

from . import certificate, child, web

COMMON = (Path(__file__).parent.parent / "patroni.yml").read_text()


def rules():
    return yaml.safe_load(COMMON)["bootstrap"]["dcs"]


def start(settings):
    me = settings.me
    password = settings.admin_password
    config = yaml.safe_load(COMMON)
    config["name"] = me.name
    public, private = map(str, certificate.files(settings.directory))
    config["etcd3"] = {"hosts": [member.etcd for member in settings.members], "protocol": "https",
                       "cacert": public, "cert": public, "key": private}
    config["restapi"] = {
        "listen": settings.listening(me.patroni),
        "connect_address": me.patroni,
        "authentication": {"username": "postgres", "password": password},
    }
    config["postgresql"] |= {
        "listen": settings.listening(me.postgres),
        "connect_address": me.postgres,
        "data_dir": str(settings.data),
        "bin_dir": str(settings.programs),
        "pgpass": str(settings.directory / "pgpass"),
        "parameters": {"unix_socket_directories": ""},
        "authentication": {
            "superuser": {"username": "postgres", "password": password},
            "replication": {"username": "replicator", "password": password},
        },
    }
    file = settings.directory / "patroni.yml"
    file.write_text(yaml.safe_dump(config))
    return child.start(["patroni", file])


def is_primary(member):
    return web.ask(member.patroni, "/primary") is not None


def health(member):
    """None until PostgreSQL is up."""
    return web.ask(member.patroni, "/health")


def is_responsive(settings):
    """Patroni may call a dead or frozen PostgreSQL healthy, and answers even if its loop hangs."""
    me = settings.me
    ask = [settings.programs / "pg_isready", "-q", "-h", me.host, "-p", str(me.port), "-U", "postgres"]
    accepts_or_refuses = subprocess.run(ask).returncode in (0, 1)
    return accepts_or_refuses and web.fetch(me.patroni, "/liveness") is not None


def log_end(primary):
    """None if it does not say."""
    return (health(primary) or {}).get("xlog", {}).get("location")


def kill_postgres(settings):
    """PostgreSQL outlives a killed Patroni. Its pid file may be from an old disk, so is not asked."""
    while running := list(postgres_processes(settings)):
        for pid in running:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.1)
    (settings.data / "postmaster.pid").unlink(missing_ok=True)


def postgres_processes(settings):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            directory = os.readlink(process / "cwd").removesuffix(" (deleted)")
            if directory == str(settings.data) and (process / "comm").read_text() == "postgres\n":
                yield int(process.name)
