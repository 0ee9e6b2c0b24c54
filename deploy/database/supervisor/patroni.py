"""Patroni, and the PostgreSQL under it."""

import contextlib
import os
import secrets
import signal
import socket
import subprocess
import time
from pathlib import Path

import yaml

from . import certificate, child, web
from .settings import Settings

COMMON = (Path(__file__).parent.parent / "patroni.yml").read_text()
# What anyone may read, through the member. Nothing else of Patroni's API is reachable.
PUBLIC_PATHS = ["/", "/patroni", "/cluster", "/metrics", "/health", "/liveness", "/readiness",
                "/primary", "/leader", "/replica", "/synchronous"]


def reserve_address():
    """Where Patroni's API listens. It has few threads, and a silent caller holds one for seconds."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    address = "%s:%d" % holder.getsockname()
    # Bound for good but not listening, so that no connection takes the port between two Patronis.
    holder.detach()
    return address


def rules():
    return yaml.safe_load(COMMON)["bootstrap"]["dcs"]


def start(settings, api):
    me = settings.me
    login = {"password": settings.admin_password, **certificate.postgres_client(settings.directory)}
    config = yaml.safe_load(COMMON)
    config["name"] = me.name
    public, private = map(str, certificate.files(settings.directory))
    config["etcd3"] = {"hosts": [member.etcd for member in settings.members], "protocol": "https",
                       "cacert": public, "cert": public, "key": private}
    config["restapi"] = {
        "listen": api,
        "connect_address": me.patroni,
        "thread_pool_size": len(PUBLIC_PATHS) + 2,
        "authentication": {"username": "member", "password": secrets.token_hex(16)},
    }
    # Patroni sends this to its peers in the clear. Without it, it would send the password above.
    config["ctl"] = {"authentication": {"username": "anonymous", "password": "none"}}
    config["postgresql"] |= {
        "listen": settings.listening(me.postgres),
        "connect_address": me.postgres,
        "data_dir": str(settings.data),
        "bin_dir": str(settings.programs),
        "pgpass": str(settings.directory / "pgpass"),
        "parameters": {"unix_socket_directories": "", **certificate.postgres_server(settings.directory)},
        "authentication": {
            "superuser": {"username": "postgres", **login},
            "replication": {"username": "replicator", **login},
        },
    }
    file = settings.directory / "patroni.yml"
    file.write_text(yaml.safe_dump(config))
    return child.start(["patroni", file])


def is_primary(member):
    return web.ask(member.patroni, "/primary") is not None


def health(address):
    """None until PostgreSQL is up."""
    return web.ask(address, "/health")


def is_responsive(settings, api):
    """Patroni may call a dead or frozen PostgreSQL healthy, and answers even if its loop hangs."""
    me = settings.me
    ask = [settings.programs / "pg_isready", "-q", "-h", me.host, "-p", str(me.port), "-U", "postgres"]
    accepts_or_refuses = subprocess.run(ask).returncode in (0, 1)
    return accepts_or_refuses and web.fetch(api, "/liveness") is not None


def grant_statistics(settings: Settings) -> bool:
    """An earlier version made the farm's role without this. Says whether the role has it now."""
    me = settings.me
    trust = certificate.postgres_client(settings.directory)
    environment = {"PGPASSWORD": settings.admin_password, "PGCONNECT_TIMEOUT": "2",
                   "PGSSLMODE": trust["sslmode"], "PGSSLROOTCERT": trust["sslrootcert"],
                   # There may be no standby yet. The next primary does this again.
                   "PGOPTIONS": "-c synchronous_commit=local -c client_min_messages=error"}
    command = [settings.programs / "psql", "-qXw", "-h", me.host, "-p", str(me.port), "-U", "postgres",
               "-c", "GRANT pg_read_all_stats TO farm"]
    with contextlib.suppress(subprocess.TimeoutExpired):
        return subprocess.run(command, env=environment, timeout=3).returncode == 0
    return False


def log_end(primary):
    """None if it does not say."""
    return (health(primary.patroni) or {}).get("xlog", {}).get("location")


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
