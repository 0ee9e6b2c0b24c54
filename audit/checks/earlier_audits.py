"""The audits of the store and of the farm, each of which ends by testing its own checks."""

from trial import PROGRAMS, ROOT, promise


def passes(t, process, summary):
    status = process.wait(patience=700)
    t.require(
        status == 0, f"exit status {status}\n{process.stdout()[-3000:]}{process.stderr()[-1000:]}"
    )
    for line in process.stdout().splitlines():
        if any(word in line for word in summary):
            t.note(line.strip())


@promise
def store(t):
    """Acknowledged writes survive, and reads are linearizable, through every fault (docs/audit.md)."""
    audit = t.start(PROGRAMS / "chainkv-audit", "--seconds=120", "--chainkv", PROGRAMS / "chainkv")
    passes(t, audit, ["--seed", "writes:", "reads:", "traffic:", "nodes:", "checks passed"])


@promise
def farm(t):
    """Each seed gets exactly one result, whatever part of a farm fails (docs/farm-audit.md)."""
    programs = {"REPRISE": PROGRAMS / "reprise", "FARM_AUDIT": PROGRAMS / "farm-audit"}
    passes(t, t.start(ROOT / "scripts/farm-faults", env=programs), [" passed, "])
