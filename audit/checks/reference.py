"""The tester on chainkv itself: what a reference seed is, and what it finds."""

import json
import re
import shutil
import statistics
from pathlib import Path

from checks.replay import same_everywhere
from checks.triage import is_minimal
from trial import ROOT, promise, together

MEDIANS = {
    "ops_ok": 30000,
    "writes_acked": 15000,
    "crashes": 5,
    "chain_changes": 3,
    "checkpoints": 1,
    "log_trims": 1,
    "catch_ups": 1,
    "bursts": 20,
}
QUIET = """
duration = "20s"
only_faults = []
bursts.count = 0
siege.percent = 0
workload = { clients = 1, rate = 1, mix = { set = 1 } }
settings = { network_tail_us = 2000, sync_tail_us = 5000, stall_ms = 2000 }
"""


@promise
def a_planted_bug(t):
    """A bug that the tester has not seen is found, shrunk, replayed anywhere, and its fix verified."""
    buggy, clean = t.subjects.build("long-lease", "chainkv"), t.subjects.build("clean", "chainkv")
    for search in [], ["--guided"]:
        hunt = t.reprise(
            "hunt",
            *buggy,
            *search,
            "--seeds=0..100000",
            "--first",
            "--budget=120",
            "--jobs=2",
            status=1,
        )
        found = hunt["findings"][0]
        t.note(
            f"{'guided' if search else 'blind'}: {found['property']} in {hunt['cpu_seconds']:.1f} "
            f"core-seconds, {found['faults_before']} faults shrunk to {found['faults_after']}"
        )
        t.require(
            found["property"] in ("lease", "linearizability"), f"it found {found['property']}"
        )
        t.reprise("replay", found["plan"], *clean, status=0)
        is_minimal(t, found["plan"], buggy)
        t.same("exit status", same_everywhere(t, found["plan"], *buggy)["exit"], 1)
    t.reprise("explain", found["id"], "--html=page.html", "--jobs=2", status=1)
    t.reprise("verify", found["id"], *buggy, "--jobs=2", status=1)
    verdict = t.reprise("verify", found["id"], *clean, "--seeds=20", "--jobs=2", status=0)
    t.same("verdict", (verdict["fixed"], verdict["conclusive"]), (True, True))


@promise
def the_readme(t):
    """The README's example finds, shrinks and explains its bug."""
    words = re.search(r"\$ cargo reprise (hunt .*)", (ROOT / "README.md").read_text())[1].split()
    hunt = t.reprise(*words, "--jobs=2", cwd=ROOT, status=1)
    t.same("property", hunt["findings"][0]["property"], "durability")
    t.require(hunt["findings"][0]["faults_after"] <= 5, f"it was not shrunk: {hunt['findings'][0]}")


@promise
def the_same_build_elsewhere(t):
    """A copy of the tree in another directory gives the same build ID."""
    files = t.start("git", "ls-files", "--cached", "--others", "--exclude-standard", cwd=ROOT)
    files.wait()
    copy = t.directory / "a copy"
    t.cleanup.callback(shutil.rmtree, copy)
    for name in filter(lambda it: (ROOT / it).exists(), files.stdout().splitlines()):
        (copy / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, copy / name)
    here = Path(t.subjects.build("clean", "chainkv")[1]).name
    t.same("the ID", t.reprise("build", cwd=copy, status=0)["build_id"], here)


@promise
def a_planted_leak(t):
    """A leak that the tester has not seen is found and named, though it soon settles."""
    hunt = t.reprise(
        "hunt", *t.subjects.build("high-water", "chainkv"), "--seeds=0..8", "--jobs=2", status=1
    )
    t.same(
        "findings",
        [(it["kind"], "HIGHEST" in it["symptom"]) for it in hunt["findings"]],
        [("nondeterminism", True)],
    )


@promise
def a_seed_does_its_work(t):
    """The median reference seed does all that the design asks, and the summary tells the truth."""
    clean, seeds = t.subjects.build("clean", "chainkv"), range(5000, 5101)
    hunt = t.reprise("hunt", *clean, f"--seeds={seeds.start}..{seeds.stop}", "--jobs=2", status=0)
    runs = together(lambda it: t.reprise("replay", it, *clean, status=0), seeds, at_once=2)
    t.require(all(it["simulated_seconds"] >= 600 for it in runs), "a seed is under 600 s")
    medians = {}
    for name, least in MEDIANS.items():
        counts, said = [it["stats"][name] for it in runs], hunt["stats"][name]
        medians[name] = median = statistics.median(counts)
        t.require(median >= least, f"the median of {name} is {median}, not {least}")
        t.require(0.99 * median <= said["median"] <= median, f"{name}: {said}, but {median}")
        t.same(f"the total of {name}", said["total"], sum(counts))
    for name in "crashes", "chain_changes":
        share = hunt["stats"][f"{name}_in_flight"]["total"] / hunt["stats"][name]["total"]
        medians[f"{name}_in_flight"] = f"{share:.0%}"
        t.require(share >= 0.5, f"only {share:.0%} of {name} met operations in flight")
    t.note(", ".join(f"{name} {it}" for name, it in medians.items()))
    plans = [t.reprise("plan", it, *clean) for it in seeds]
    bursts = statistics.median(
        sum(it["rate"] >= 60000 for it in plan["workload"]["bursts"]) for plan in plans
    )
    t.require(bursts >= 20, f"the median plan has {bursts} bursts at 60,000 a second")

    # The trace is a second witness to the counts that the build reports.
    stats = t.reprise("replay", seeds[0], *clean, "--trace=trace")["stats"]
    with open(t.directory / "trace") as trace:
        boots = [
            event["actor"]["node"] for event in map(json.loads, trace) if event["kind"] == "boot"
        ]
    (t.directory / "trace").unlink()
    t.same("nodes and boots in the trace", (len(set(boots)), len(boots)), (5, stats["boots"]))
    short = t.file("short.toml", 'duration = "30s"')
    for seed in seeds[:2]:
        same_everywhere(t, seed, *clean, "--profile", short)


@promise
def seeds_have_bad_disks(t):
    """Three seeds in ten have slow disks, and in half a stall blocks writes. Clients feel the former."""
    clean = t.subjects.build("clean", "chainkv")
    plans = together(lambda it: t.reprise("plan", it, *clean, status=0), range(500), at_once=2)
    slow = sum("disk_slow" in str(it["faults"]) for it in plans)
    blocked = sum(it["settings"].get("stalls_block_writes", 0) for it in plans)
    t.note(f"of 500 seeds, {slow} have slow disks, and {blocked} have stalls that block writes")
    # Each is four standard deviations wide.
    t.require(110 <= slow <= 190, f"{slow} seeds of 500 have slow disks")
    t.require(205 <= blocked <= 295, f"{blocked} seeds of 500 have stalls that block writes")

    quiet = t.file("quiet.toml", QUIET)
    plan = t.reprise("plan", 0, *clean, "--profile", quiet, status=0)
    del plan["exit"]
    for millis in 0, 100, 200:
        fault = {"at": "5s", "lasts": "10s", "target": "all", "do": {"disk_slow": {"by": f"{millis}ms"}}}
        edited = t.file("plan.json", plan | {"faults": [fault] if millis else []})
        stats = t.reprise("replay", edited, *clean, status=0)["stats"]
        # A write waits for one or two syncs on each of five members.
        waited = stats["longest_wait_ms"]
        t.require(5 * millis <= waited <= 10 * millis + 300, f"syncs of {millis} ms cost {waited}")
        t.same(f"chain changes with syncs of {millis} ms", stats["chain_changes"], 0)


@promise
def the_shape(t):
    """No reprise crate depends on a chainkv crate, the protocol is `no_std`, and the zoo applies."""
    listing = t.start("cargo", "metadata", "--no-deps", "--format-version=1", cwd=ROOT)
    listing.wait()
    for package in json.loads(listing.stdout())["packages"]:
        folder = Path(package["manifest_path"]).parent.relative_to(ROOT)
        ours = [it["name"] for it in package["dependencies"] if "path" in it]
        if folder.parts[0] in ("reprise", "farm"):
            t.same(f"{folder} depends on", [it for it in ours if "chainkv" in it], [])
        if folder.name == "audit":
            t.same(f"{folder} depends on", ours, [])
    for crate in "reprise/host", "chainkv/core":
        t.require("\n#![no_std]" in (ROOT / crate / "src/lib.rs").read_text(), f"{crate} has std")
    t.reprise("zoo", "--apply-only", cwd=ROOT, status=0)
