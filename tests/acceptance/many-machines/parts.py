"""What the database's machines, the coordinators and the workers do. Each goes on until killed."""

import shutil
import socket
import subprocess
import time
from pathlib import Path

import diary
from kit import taps, urls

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
    kit = args.kit
    command = [kit.program, "farm", "serve", "--database", kit.database(args.database), f"--listen=0.0.0.0:{args.port}",
               "--tls-certificate", kit.tls / "tls.crt", "--tls-key", kit.tls / "tls.key",
               "--encrypted-network"]  # The test's database has no TLS, and nothing worth overhearing.
    with open(args.out / "coordinator.log", "a") as log:
        # It gives up if the database is slow to appear.
        while subprocess.run(command, cwd=args.data, stdout=log, stderr=log).returncode == 2:
            diary.note(args.out / "restarts.jsonl")
            time.sleep(1)


def worker(args):
    """Work for the coordinators, and then through the tap once that has opened"""
    diary.begin(args.out, "worker", 20)
    kit, log = args.kit, open(args.out / "worker.log", "a")

    def work(name, farm):
        command = [kit.program, "farm", "work", "--name", name, "--machine", args.machine, "--token-file", kit.secret,
                   "--farm-ca", kit.authority, "--farm", urls(farm), f"--jobs={args.jobs}"]
        # All the builds of the whole farm would swamp the tap's one link.
        command += ["--builds-from", urls(args.coordinators)] if farm != args.coordinators else []
        return subprocess.Popen(command, cwd=args.data, stdout=log, stderr=log)

    direct = work(args.name, args.coordinators)
    while not is_open(taps(args)[-1]):
        time.sleep(2)
        # Its token is refused until the users' machine has made that known.
        direct = work(args.name, args.coordinators) if direct.poll() == 2 else direct
    direct.terminate()
    direct.wait()
    work(f"{args.name}/tapped", taps(args)).wait()


def is_open(address):
    try:
        socket.create_connection(address.split(":"), timeout=10).close()
        return True
    except OSError:
        return False
