"""What the database's machines, the coordinators and the workers do. Each goes on until killed."""

import shutil
import socket
import subprocess
import time
from argparse import Namespace
from pathlib import Path

import diary
from farm import wait_for
from kit import small_farm, taps, urls

POSTGRES = max(Path("/usr/lib/postgresql").glob("*/bin"), default=Path())


def as_postgres(args, program, *words):
    """The user `postgres` must be able to reach --data."""
    shutil.chown(args.data, "postgres")
    with open(args.out / "postgres.log", "a") as log:
        command = [POSTGRES / program, "-D", "data", *words]
        return subprocess.run(command, cwd=args.data, user="postgres", stdout=log, stderr=log).returncode == 0


def serve_database(args, *settings):
    # As in deploy/database/patroni.yml.
    settings = [f"port={args.port}", "listen_addresses=*", "max_connections=300", "shared_buffers=256MB",
                "wal_keep_size=128MB", f"unix_socket_directories={args.data}", *settings]
    as_postgres(args, "postgres", *(f"--{it}" for it in settings))


def database(args):
    """Be PostgreSQL's primary, with no failover"""
    diary.begin(args.out, "database", 2)
    password = shutil.copy(args.kit.secret, args.data)
    as_postgres(args, "initdb", "-U", "farm", f"--pwfile={password}", "-A", "scram-sha-256", "-E", "UTF8", "--no-locale")
    with open(args.data / "data/pg_hba.conf", "a") as rules:
        rules.write("host all,replication all all scram-sha-256\n")
    serve_database(args, "synchronous_standby_names=" + ("ANY 1 (*)" if args.standbys else ""))


def standby(args):
    """Be a synchronous standby"""
    diary.begin(args.out, "standby", 2)
    while not as_postgres(args, "pg_basebackup", "-d", args.kit.database(args.database), "-R", "-c", "fast"):
        time.sleep(1)
    serve_database(args)


def coordinator(args):
    """Be a coordinator. The same command starts it again"""
    diary.begin(args.out, "coordinator", 1)
    diary.note(args.out / "boots.jsonl")
    command = args.kit.serve(args.kit.database(args.database), args.port)
    with open(args.out / "coordinator.log", "a") as log:
        # It gives up if the database is slow to appear.
        while subprocess.run(command, cwd=args.data, stdout=log, stderr=log).returncode == 2:
            diary.note(args.out / "restarts.jsonl")
            time.sleep(1)


def worker(args: Namespace) -> None:
    """Work for a small farm while that is open, else through the tap as many workers of one core, else for the coordinators"""
    diary.begin(args.out, "worker", 10)
    kit, log = args.kit, open(args.out / "worker.log", "a")
    machine, last_core = f"machine-{args.number}", (args.number + 1) * args.jobs - 1
    others = [[small_farm(args, size, last_core)] for size in args.sizes] + [taps(args)]

    def wanted() -> list[str]:
        return next((it for it in others if is_open(it[-1])), args.coordinators)

    def work(farm: list[str], name: str, jobs: int, *options: str) -> subprocess.Popen:
        command = [kit.program, "farm", "work", "--name", name, "--machine", machine, "--token-file", kit.secret, f"--jobs={jobs}",
                   "--farm-ca", kit.authority, "--farm", urls(farm), *options]
        return subprocess.Popen(command, cwd=args.data, stdout=log, stderr=log)

    while True:
        if (farm := wanted()) == taps(args):
            # All the builds of the whole farm would swamp the tap's one link.
            workers = [work(farm, f"{machine}/{it}/tapped", 1, "--state=tapped", "--builds-from", urls(args.coordinators))
                       for it in range(args.workers)]
        else:
            workers = [work(farm, machine, args.jobs)]
        # Its token is refused until the users' machine has made that known.
        while wanted() == farm and all(it.poll() != 2 for it in workers):
            time.sleep(0.5)
        for it in workers:
            it.terminate()
        # The next takes over its cache of builds. One whose farm has gone would take eight seconds to give up.
        wait_for(lambda: all(it.poll() is not None for it in workers), 1)
        for it in workers:
            it.kill()
            it.wait()


def is_open(address):
    try:
        socket.create_connection(address.split(":"), timeout=10).close()
        return True
    except OSError:
        return False
