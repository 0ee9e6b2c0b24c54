"""The audits of the store and of the farm, which test their own checks, and the database's stories."""

import random

from trial import PROGRAMS, ROOT, promise


def passes(t, process, summary):
    status = process.wait(patience=700)
    t.require(
        status == 0, f"exit status {status}\n{process.stdout()[-3000:]}{process.stderr()[-1000:]}"
    )
    for line in process.stdout().splitlines():
        if any(word in line for word in summary):
            t.note(line.strip())


def audit_store(t, parity):
    seed = random.getrandbits(31) * 2 + parity
    words = ["--seconds=120", f"--seed={seed}", "--chainkv", PROGRAMS / "chainkv"]
    audit = t.start(PROGRAMS / "chainkv-audit", *words)
    passes(t, audit, ["--seed", "writes:", "reads:", "traffic:", "nodes:", "checks passed"])


@promise
def store(t):
    """Acknowledged writes survive, and reads are linearizable, through every fault (docs/audit.md)."""
    audit_store(t, 0)


@promise
def store_in_runs(t):
    """So it is when the state is checkpointed as a large one is, which an odd seed asks for."""
    audit_store(t, 1)


@promise
def farm(t):
    """Each seed gets exactly one result, whatever part of a farm fails (docs/farm-audit.md)."""
    programs = {"REPRISE": PROGRAMS / "reprise", "FARM_AUDIT": PROGRAMS / "farm-audit"}
    passes(t, t.start(ROOT / "scripts/farm-faults", env=programs), [" passed, "])


@promise
def database(t):
    """A primary whose Patroni or PostgreSQL hangs is replaced, and etcd answers no stranger."""
    source, patroni = ROOT / "deploy/database", t.directory / "patroni"
    install = ["-m", "pip", "install", "--target", patroni, "-r", source / "requirements.txt"]
    t.same("pip's exit status", t.start("/usr/bin/python3", *install).wait(), 0)
    paths = {"PATH": f"{patroni}/bin:/usr/sbin:/usr/bin:/sbin:/bin", "PYTHONPATH": patroni}
    stories = "--only=patroni|connections|reaped|etcd"
    passes(t, t.start(source / "check/run", stories, "--jobs=3", env=paths), ["ok ", " passed, "])
