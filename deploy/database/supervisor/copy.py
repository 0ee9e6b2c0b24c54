"""This member's copy of the database, while PostgreSQL is not running on it."""

import os
import re
import shutil
import subprocess

from . import certificate, child

# Inside the data directory, so that it is copied with the data.
GENERATION = "farm_generation"
# Outside it, so that it outlasts a copy.
PROMISE = "promised_generation"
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
        dump = subprocess.run(command, capture_output=True)
        if dump.returncode < 0:
            raise OSError(f"pg_waldump was killed while it read {segment}")
        if records := re.findall(r"^rmgr: .*? lsn: (\w+/\w+),", dump.stdout.decode("latin-1"), re.M):
            # A standby fetches a new timeline's first file from its start. Until it has passed the
            # point where that timeline began, it has more in the file of the timeline before.
            if place(records[-1]) >= beginning(data, timeline):
                return [generation, timeline, place(records[-1])]
    return EMPTY


def place(text):
    high, low = (int(half, 16) for half in text.split("/"))
    return high << 32 | low


def beginning(data, timeline):
    """The place at which a timeline left its parent."""
    history = data / "pg_wal" / f"{timeline:08X}.history"
    forks = re.findall(r"^\d+\t(\w+/\w+)", history.read_text(), re.M) if history.exists() else []
    return place(forks[-1]) if forks else 0


def highest_generation(settings):
    """The highest that this member has promised or followed."""
    files = [settings.directory / PROMISE, settings.data / GENERATION]
    return max((int(file.read_text()) for file in files if file.exists()), default=0)


def promise(settings, generation):
    store(settings.directory / PROMISE, generation)


def begin_generation(settings, generation):
    """Ranks this copy, and all that are made from it, above every earlier one.

    Timelines cannot, since a number is used again if the only disk that knew it is away. For that
    reason too, all three members must have promised the generation first.
    """
    if position(settings) == EMPTY:
        if any(settings.data.glob("*")):
            raise OSError(f"no member has a readable log; to start afresh, remove {settings.data}")
        create(settings)
    set_later_timelines_aside(settings)
    store(settings.data / GENERATION, generation)


def set_later_timelines_aside(settings):
    """PostgreSQL would prefer their files, and end its recovery where they end."""
    _, timeline, _ = position(settings)
    log, aside = settings.data / "pg_wal", settings.directory / "aside"
    # Segments first: without its history file, a timeline would seem to be whole.
    for pattern in ("[0-9A-F]" * 24, "[0-9A-F]" * 8 + ".history"):
        for file in log.glob(pattern):
            if int(file.name[:8], 16) > timeline:
                aside.mkdir(exist_ok=True)
                shutil.move(file, aside / file.name)
        sync(log)


def store(file, number):
    file.with_suffix(".new").write_text(str(number))
    sync(file.with_suffix(".new"))
    file.with_suffix(".new").replace(file)
    sync(file.parent)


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
        CREATE ROLE farm LOGIN PASSWORD {quoted(settings.farm_password)} IN ROLE pg_read_all_stats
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
    options = {"password": settings.admin_password, "connect_timeout": "10",
               **certificate.postgres_client(settings.directory)}
    environment = {f"PG{name.upper()}": value for name, value in options.items()}
    return child.start(command, env=os.environ | environment)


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
