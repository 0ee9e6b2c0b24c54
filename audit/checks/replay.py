"""A run is a function of its build and its plan, and of nothing else (docs/determinism.md)."""

import hashlib
import json
import shutil
from pathlib import Path

from trial import promise, together

# Each is a way in which another machine might differ.
ELSEWHERE = {
    "an empty environment": {"under": ["env", "-i"]},
    "a crowded environment": {
        "env": {
            "TZ": "Asia/Kathmandu",
            "LC_ALL": "tr_TR.UTF-8",
            "HOME": "/",
            "RUST_LOG": "trace",
            "RUST_BACKTRACE": "full",
            "MALLOC_PERTURB_": "85",
            "PADDING": "x" * 100000,
        }
    },
    "fixed addresses and one core": {
        "under": [
            "setarch",
            "-R",
            "sh",
            "-c",
            'exec taskset -c "$(cut -d" " -f39 /proc/$$/stat)" "$@"',
            "-",
        ]
    },
    "a small stack": {"under": ["prlimit", "--stack=1048576"]},
    "every signal blocked": {"under": ["env", "--block-signal"]},
    "every signal ignored": {"under": ["env", "--ignore-signal"]},
    "an old processor": {"env": {"REPRISE_EMULATOR": "qemu-x86_64 -cpu qemu64"}},
    "an Intel processor": {"env": {"REPRISE_EMULATOR": "qemu-x86_64 -cpu Haswell-v4"}},
}


def fingerprint(t, *subject, **options):
    """All that a replay gives: the trace file's bytes, and every field of the answer."""
    trace = t.directory / f"{hash((*map(str, subject), str(options)))}.trace"
    answer = t.reprise("replay", *subject, "--trace", trace, **options)
    if answer["exit"] == 2:
        return answer
    digest = hashlib.sha256(trace.read_bytes()).hexdigest()
    trace.unlink()
    return {"file": digest} | answer


def same_everywhere(t, *subject):
    here = fingerprint(t, *subject)
    t.require("file" in here, f"{subject[0]} did not replay: {here}")

    def compare(place):
        there = fingerprint(t, *subject, state=f"state in {place}", cwd="/", **ELSEWHERE[place])
        differences = {name: it for name, it in there.items() if it != here.get(name)}
        t.same(f"{subject[0]} with {place}", differences, {})

    together(compare, ELSEWHERE, at_once=2)
    return here


@promise
def on_any_machine(t):
    """A seed gives a byte-identical trace and the same violation wherever it is replayed."""
    buggy = t.subjects.build("two")
    runs = [same_everywhere(t, seed, *buggy) for seed in range(12)]
    t.same("distinct traces", len({it["file"] for it in runs}), 12)
    t.same("verdicts", {it["exit"] for it in runs}, {0, 1})
    for death in "panic", "segfault", "recursion":
        profile = t.file(f"{death}.toml", f"settings.{death} = 1")
        t.same(death, same_everywhere(t, 1, *buggy, "--profile", profile)["exit"], 1)


@promise
def whatever_the_jobs(t):
    """The failing seeds, the statistics and a shrunk plan do not depend on `--jobs`."""
    buggy, results = t.subjects.build("two"), []
    for jobs in 1, 2, 5:
        hunt = t.reprise("hunt", *buggy, "--seeds=0..600", "--jobs", jobs, status=1)
        failing = t.reprise("seeds")["failing"]
        plans = [t.reprise("shrink", it, *buggy, "--jobs", jobs)["plan"] for it in failing[:5]]
        results.append(
            (failing, hunt["stats"], hunt["coverage"], [Path(it).read_text() for it in plans])
        )
        t.same(f"--jobs {jobs}", results[-1], results[0])


@promise
def from_a_copy_of_the_state(t):
    """A copy of the state directory serves a finding with neither cargo nor the source."""
    package = t.subjects.package()
    hunt = t.reprise(
        "hunt",
        "--patch",
        t.subjects.patch("common"),
        "--seeds=0..50",
        "--jobs=2",
        cwd=package,
        status=1,
    )
    finding = hunt["findings"][0]["id"]
    here = fingerprint(t, finding)
    shutil.move(t.directory / "state", t.directory / "a cópy")
    bare = {"state": "a cópy", "under": ["env", "-i"]}
    t.same("the copy's run", fingerprint(t, finding, **bare), here)
    t.reprise("explain", finding, "--jobs=2", status=1, **bare)
    t.reprise(
        "hunt", "--build", hunt["build_id"][:8], "--seeds=0..50", "--jobs=2", status=1, **bare
    )
    for listed in (
        t.reprise("findings", **bare)["findings"]
        + t.reprise("report", "hunt-1", **bare)["findings"]
    ):
        t.require(
            Path(listed["plan"]).is_file(), f"the copy names a missing plan, {listed['plan']}"
        )

    build = t.directory / "a cópy/builds" / hunt["build_id"]
    damaged = bytearray(build.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    build.unlink()
    t.reprise("replay", finding, state="a cópy", cwd=package, status=2)
    build.write_bytes(damaged)
    build.chmod(0o755)
    t.reprise("replay", finding, state="a cópy", cwd=package, status=2)
    t.reprise("build", "--patch", t.subjects.patch("common"), state="a cópy", cwd=package, status=0)
    t.same("the run once it is built again", fingerprint(t, finding, **bare), here)


@promise
def plans_can_be_edited(t):
    """A seed's printed plan is that seed; an edit takes effect, and disturbs nothing before it."""
    clean = t.subjects.build("clean")

    def events(plan):
        trace = t.directory / "trace"
        t.reprise("replay", t.file("plan.json", plan), *clean, "--trace", trace, status=0)
        return [json.loads(it) for it in trace.read_text().splitlines()]

    for seed in range(20):
        plan = t.reprise("plan", seed, *clean)
        del plan["exit"]
        t.same(
            "the plan's run",
            fingerprint(t, t.file("plan.json", plan), *clean),
            fingerprint(t, seed, *clean),
        )
        crash = {"at": "15s", "lasts": "1s", "target": "all", "do": "crash"}
        before, after = events(plan), events(plan | {"faults": plan["faults"] + [crash]})
        parted = next((a["at"] for a, b in zip(after, before) if a != b), "never")
        t.require(
            parted != "never" and not parted.endswith("ms") and float(parted[:-1]) >= 15,
            f"seed {seed}: a crash at 15 s changed the run from {parted}",
        )
