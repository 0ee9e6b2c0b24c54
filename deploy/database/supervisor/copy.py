"""This member's copy of the database, while PostgreSQL is not running on it."""

import os
import re
import shutil
import subprocess
import time

from . import child

# Inside the data directory, so that it is copied with the data.
GENERATION = "farm_generation"
EMPTY = [-1, 0, 0]
SEGMENT_BYTES = 16 << 20


def position(settings):
    """How far the copy reaches: [generation, timeline, place of the last whole record]."""
    data = settings.data
    if not (data / GENERATION).exists():
        return EMPTY
    generation = int((data / GENERATION).read_text())
    segments = (data / "pg_wal").glob("[0-9A-F]" * 24)
    # The newest files are often recycled ones, with no valid record yet.
    for segment in sorted(segments, reverse=True):
        timeline, high, low = (int(segment.name[at:at + 8], 16) for at in (0, 8, 16))
        # From a place, and not of one file, or a record that runs into the next would be missed.
        command = [settings.programs / "pg_waldump", f"--path={segment.parent}",
                   f"--timeline={timeline}", f"--start={high:X}/{low * SEGMENT_BYTES:X}"]
        dump = subprocess.run(command, capture_output=True).stdout
        if records := re.findall(rb"^rmgr: .*? lsn: (\w+)/(\w+),", dump, re.MULTILINE):
            high, low = (int(half, 16) for half in records[-1])
            return [generation, timeline, high << 32 | low]
    return EMPTY


def begin_generation(settings):
    """Ranks this copy, and all that are made from it, above every earlier one.

    Timelines cannot, since a number is used again if the only disk that knew it is away.
    """
    if position(settings) == EMPTY:
        if any(settings.data.glob("*")):
            raise OSError(f"no member has a readable log; to start afresh, remove {settings.data}")
        create(settings)
    file = settings.data / GENERATION
    generation = max(int(file.read_text()) + 1, int(time.time()))
    file.with_suffix(".new").write_text(str(generation))
    sync(file.with_suffix(".new"))
    file.with_suffix(".new").replace(file)
    sync(settings.data)


def create(settings):
    def quoted(password):
        return "'" + password.replace("'", "''") + "'"

    def run(program, *arguments, script=""):
        command = [settings.programs / program, *arguments]
        subprocess.run(command, input=script.encode(), stdout=subprocess.DEVNULL, check=True)

    new = clear_incoming(settings)
    run("initdb", "-D", new, "-U", "postgres", "-E", "UTF8", "--locale=C", "--data-checksums",
        "--auth=reject", "--no-sync")
    run("postgres", "--single", "-D", new, "-c", "exit_on_error=on", "postgres", script=f"""
        ALTER ROLE postgres PASSWORD {quoted(settings.admin_password)}
        CREATE ROLE replicator LOGIN REPLICATION PASSWORD {quoted(settings.admin_password)}
        CREATE ROLE farm LOGIN PASSWORD {quoted(settings.farm_password)}
        CREATE DATABASE farm OWNER farm
    """)
    (new / GENERATION).write_text("0")
    run("initdb", "-D", new, "--sync-only")
    adopt_incoming(settings)


def start_fetching(settings, primary):
    """The present copy stays until the new one is whole, since it may yet be the best there is."""
    command = [settings.programs / "pg_basebackup", "-D", clear_incoming(settings), "-w",
               "-h", primary.host, "-p", primary.port, "-U", "replicator",
               "--checkpoint=fast", "--wal-method=stream", "--no-manifest",
               # With a slot it reports log as flushed, and a lone primary takes it for a standby.
               "--no-slot"]
    secrets = {"PGPASSWORD": settings.admin_password, "PGCONNECT_TIMEOUT": "10"}
    return child.start(command, env=os.environ | secrets)


def clear_incoming(settings):
    incoming = settings.directory / "incoming"
    if incoming.exists():
        shutil.rmtree(incoming)
    return incoming


def adopt_incoming(settings):
    (settings.directory / "incoming").rename(settings.directory / "whole")
    sync(settings.directory)
    finish_adopting(settings)


def finish_adopting(settings):
    """Safe to repeat after a crash at any point."""
    whole = settings.directory / "whole"
    if whole.exists():
        if settings.data.exists():
            shutil.rmtree(settings.data)
        whole.rename(settings.data)
        sync(settings.directory)


def sync(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
