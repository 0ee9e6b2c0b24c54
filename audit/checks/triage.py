"""From failing seeds to a verified fix (docs/triage.md, explaining.md and guided-search.md)."""

import json
import re
import shutil
from pathlib import Path

from checks.commands import has_fields
from trial import promise



def is_minimal(t, plan_file, build):
    plan = json.loads(Path(plan_file).read_text())
    for nth in range(len(plan["faults"])):
        less = plan | {"faults": plan["faults"][:nth] + plan["faults"][nth + 1 :]}
        passes = t.reprise("replay", t.file("less.json", less), *build)["exit"] == 0
        t.require(passes, f"{plan_file} still fails without fault {nth + 1}")


@promise
def two_bugs_two_findings(t):
    """A rare bug in a flood gets its own finding; each plan is minimal and shows its own bug."""
    two, clean = t.subjects.build("two"), t.subjects.build("clean")
    hunt = t.reprise("hunt", *two, "--seeds=0..5000", "--jobs=2", status=1)
    t.same("findings", sorted(it["property"] for it in hunt["findings"]), ["ownership", "unique"])
    members = []
    for found in hunt["findings"]:
        t.note(
            f"{found['property']}: {found['seeds']} seeds, "
            f"{found['faults_before']} faults shrunk to {found['faults_after']}"
        )
        seeds = t.reprise("seeds", "--finding", found["id"])["failing"]
        members += seeds
        for subject in [found["plan"], *seeds[:10]]:
            violation = t.reprise("replay", subject, *two, status=1)["violation"]
            t.same(f"{subject} breaks", violation["property"], found["property"])
        t.reprise("replay", found["plan"], *clean, status=0)
        is_minimal(t, found["plan"], two)
    t.same("members", sorted(members), sorted(t.reprise("seeds")["failing"]))

    ids = {it["property"]: it["id"] for it in hunt["findings"]}
    again = t.reprise("hunt", *t.subjects.build("common"), "--seeds=9000..9300", "--jobs=2")
    t.same(
        "later", [(it["id"], it["label"]) for it in again["findings"]], [(ids["unique"], "known")]
    )
    fixed = t.reprise("hunt", *clean, "--seeds=0..50", "--jobs=2", status=0)
    for later, mended in (again, "ownership"), (fixed, "unique"):
        t.same(
            "gone",
            [it["id"] for it in later["earlier_findings"] if it["label"] == "gone"],
            [ids[mended]],
        )


@promise
def verify_sees_through_half_a_fix(t):
    """`verify` says fixed for a fix, and not for an edit that only spoils the plan."""
    buggy, half, clean = map(t.subjects.build, ["common", "half-fixed", "clean"])
    [found] = t.reprise("hunt", *buggy, "--seeds=0..100", "--jobs=2", status=1)["findings"]
    t.reprise("replay", found["plan"], *half, status=0)
    for subject in [found["id"]], [found["plan"], "--before", buggy[1]]:
        for build, fixed in (buggy, False), (half, False), (clean, True):
            verdict = t.reprise("verify", *subject, *build, "--jobs=2", status=int(not fixed))
            has_fields(t, verdict, {"fixed": bool, "runs": int})
            t.same("verdict", (verdict["fixed"], verdict["conclusive"]), (fixed, True))
    t.reprise("verify", found["id"], *clean, "--save=kept.json", "--jobs=2", status=0)
    t.reprise("replay", "kept.json", *buggy, status=1)
    harmless = t.file("harmless.json", json.loads(Path(found["plan"]).read_text()) | {"faults": []})
    t.same(
        "conclusive",
        t.reprise("verify", harmless, *clean, "--jobs=2", status=3)["conclusive"],
        False,
    )
    for mistake in "static", "thread_local", "hasher", "panic":
        profile = t.file("mistake.toml", f"settings.{mistake} = 1")
        hunt = t.reprise("hunt", *clean, "--profile", profile, "--seeds=0..4", "--jobs=2", status=1)
        t.reprise("verify", hunt["findings"][0]["id"], *clean, "--jobs=2", status=1)


@promise
def explanations(t):
    """A story tells the promise and the fault, cites true events, and its page stands alone."""
    buggy = t.subjects.build("common")
    [found] = t.reprise("hunt", *buggy, "--seeds=0..100", "--jobs=2", status=1)["findings"]
    story = t.reprise("explain", found["id"], "--html=page.html", "--jobs=2", status=1)["report"]
    t.same("faults", [it["kind"] for it in story["faults"]], ["power_loss"])
    t.require("No ticket is handed out twice." in str(story), "the promise is not told")
    violation = t.reprise("replay", found["id"], "--trace=trace", status=1)["violation"]
    trace = {it["number"]: it for it in map(json.loads, open(t.directory / "trace"))}
    t.require(
        set(violation["events"]) <= {it["event"] for it in story["steps"]}, "evidence is left out"
    )
    for moment in story["steps"]:
        t.same(f"the time of event {moment['event']}", moment["at"], trace[moment["event"]]["at"])
    page = (t.directory / "page.html").read_text()
    t.same(
        "what the page loads",
        re.findall(r"<(?:script|link|img|iframe)[^>]*(?:src|href)=[\"'](?!data:)", page),
        [],
    )


@promise
def guided_search(t):
    """One isolated core's search depends only on build, profile and seed. Failures are plans."""
    profile = ["--guided", "--profile", t.file("brief.toml", "")]
    buggy, clean = t.subjects.build("half-fixed"), t.subjects.build("clean")
    passed = t.reprise("hunt", *clean, *profile, "--seeds=0..4", "--jobs=2", status=0)
    t.require(passed["seeds_checked"] == 0 < passed["guided_runs"], f"it made no runs: {passed}")
    words = ["hunt", *buggy, *profile, "--isolated", "--seeds=0..12", "--jobs=1"]
    one, again = (t.reprise(*words, status=1) for _ in range(2))
    t.same("runs", one["guided_runs"], again["guided_runs"])
    failing = t.reprise("seeds", one["campaign"])["failing"]
    t.same("failing", t.reprise("seeds", again["campaign"])["failing"], failing)
    for seed in failing[:4]:
        plan = t.reprise("plan", seed, *buggy, *profile)
        del plan["exit"]
        t.same(
            "the plan's run",
            t.reprise("replay", t.file("plan.json", plan), *buggy, status=1),
            t.reprise("replay", seed, *buggy, *profile, status=1),
        )
        t.reprise("replay", "plan.json", *clean, status=0)
    is_minimal(t, one["findings"][0]["plan"], buggy)
    for mistake, kind in (
        ("hasher", "nondeterminism"),
        ("static", "nondeterminism"),
        ("segfault", "crash"),
    ):
        t.file("brief.toml", f"settings.{mistake} = 1")
        hunt = t.reprise("hunt", *clean, *profile, "--seeds=0..3", "--jobs=2", status=1)
        t.same(mistake, {it["kind"] for it in hunt["findings"]}, {kind})


@promise
def zoo(t):
    """`zoo` finds a planted bug and not a harmless patch, and `--check` knows them apart."""
    folder, package = t.directory / "zoo", t.subjects.package()
    folder.mkdir()
    [found] = t.reprise("hunt", *t.subjects.build("common"), "--seeds=0..50", "--jobs=2")[
        "findings"
    ]
    bug = t.subjects.patch("common").read_text()
    header = "Breaks: unique\nArea: disk\nSummary: Planted.\nRate when planted: unknown\n\n"
    for name, patch in ("real", bug), ("harmless", bug.replace("Ok(())", "(disk.sync(), 0).0")):
        (folder / f"{name}.patch").write_text(
            f"{header}diff --git a/src/node.rs b/src/node.rs\n{patch}"
        )
        shutil.copy(found["plan"], folder / f"{name}.plan.json")
    zoo = ["zoo", "--dir", folder, "--jobs=2"]
    bugs = {it["name"]: it for it in t.reprise(*zoo, "--blind", "--seeds=200", cwd=package, status=1)["bugs"]}
    has_fields(
        t, bugs["real"], {"name": str, "found": bool, "cpu_seconds": float, "faults_after": int}
    )
    t.same(
        "found", {name: it["found"] for name, it in bugs.items()}, {"real": True, "harmless": False}
    )
    [guided] = t.reprise(*zoo, "--guided", "--only=real", cwd=package, status=1)["bugs"]
    t.same("guided", guided["found"], True)
    t.reprise(*zoo, "--check", "--only=real", cwd=package, status=0)
    t.reprise(*zoo, "--check", "--only=harmless", cwd=package, status=1)
    t.reprise(*zoo, "--only=missing", cwd=package, status=2)
