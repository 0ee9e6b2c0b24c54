"""The commands, fields and exit statuses that scripts depend on (docs/commands.md)."""

import hashlib
import json
import re
import signal
from pathlib import Path

from trial import PROGRAMS, ROOT, promise, wait_for

HUNT = {
    "campaign": str,
    "build_id": str,
    "seeds_checked": int,
    "seeds_failed": int,
    "cpu_seconds": float,
    "slowest_run_ms": float,
    "findings": list,
}
FINDING = {
    "id": str,
    "kind": str,
    "property": str,
    "seeds": int,
    "example_seed": str,
    "plan": str,
    "faults_before": int,
    "faults_after": int,
}
REPLAY = {"build_id": str, "trace_hash": str, "simulated_seconds": float, "stats": dict}
SHRINK = {"plan": str, "faults_before": int, "faults_after": int}


def has_fields(t, answer, fields):
    t.same("fields", {name: type(answer.get(name)) for name in fields}, fields)


def faults_in(plan):
    return json.loads(Path(plan).read_text())["faults"]


@promise
def fields_and_statuses(t):
    """Each command prints its fields, and exits with 1 just when it finds a failure."""
    clean, buggy = t.subjects.build("clean"), t.subjects.build("common")
    passed = t.reprise("hunt", *clean, "--seeds=0..300", "--jobs=2", status=0)
    has_fields(t, passed, HUNT)
    t.same("a clean hunt", (passed["seeds_checked"], passed["findings"]), (300, []))
    hunt = t.reprise("hunt", *buggy, "--seeds=0..300", "--jobs=2", status=1)
    [finding] = hunt["findings"]
    has_fields(t, finding, FINDING)
    t.same("faults_after", finding["faults_after"], len(faults_in(finding["plan"])))
    seed = finding["example_seed"]
    t.same(
        "faults_before", finding["faults_before"], len(t.reprise("plan", seed, *buggy)["faults"])
    )
    failing = t.reprise("seeds", hunt["campaign"], status=0)["failing"]
    t.same("counts", {len(set(failing)), len(failing), finding["seeds"]}, {hunt["seeds_failed"]})
    t.same("its seeds", t.reprise("seeds", "--finding", finding["id"])["failing"], failing)
    for it in range(60):
        replay = t.reprise("replay", it, *buggy, status=int(str(it) in failing))
        has_fields(t, replay, REPLAY)
        t.same("violation", replay["violation"] is None, str(it) not in failing)
    has_fields(t, t.reprise("shrink", seed, *buggy, "--jobs=2", status=1), SHRINK)
    t.reprise("shrink", seed, *clean, status=0)
    for subject in [finding["id"]], [seed, *buggy], [finding["plan"], *buggy]:
        t.same(
            "property", t.reprise("replay", *subject, status=1)["violation"]["property"], "unique"
        )
        t.require(t.reprise("explain", *subject, "--jobs=2", status=1)["report"], "no story")
    t.reprise("explain", seed, *clean, status=0)
    for reader in "findings", "campaigns", "report":
        t.reprise(reader, status=0)
    report = t.reprise("report", hunt["campaign"])
    t.same("the report", [report[it] for it in HUNT], [hunt[it] for it in HUNT])
    t.reprise("hunt", *clean, "--seeds=0..5", "--jobs=1", state="not UTF-8 \udcff", status=0)
    t.reprise("replay", "F-000000", "--bisect", status=125)


@promise
def seeds_are_64_bits(t):
    """Seeds are 64-bit, in decimal or hex, strings in JSON; ranges leave their end out."""
    buggy = t.subjects.build("common")
    for first in 2**32 - 20, 2**53 - 20, 2**63 - 20, 2**64 - 41:
        hunt = t.reprise("hunt", *buggy, f"--seeds={first:#x}..{first + 40}", "--jobs=2", status=1)
        t.same("seeds_checked", hunt["seeds_checked"], 40)
        replayed = [
            str(it) for it in range(first, first + 40) if t.reprise("replay", it, *buggy)["exit"]
        ]
        t.same("failing", t.reprise("seeds", hunt["campaign"])["failing"], replayed)
    seeds = [5, 2**32 + 5, 2**63 + 5, 2**64 - 1]
    decimal, hexadecimal = (
        [t.reprise("replay", spell(it), *buggy)["trace_hash"] for it in seeds]
        for spell in (str, hex)
    )
    t.same("hex", hexadecimal, decimal)
    t.same("distinct runs", len(set(decimal)), len(seeds))


@promise
def limits_end_a_hunt(t):
    """`--first`, `--budget`, `--seconds` and Ctrl-C end a hunt, and `cpu_seconds` is true."""
    clean, buggy = t.subjects.build("clean"), t.subjects.build("common")
    endless = ["--seeds=0..1000000000", "--jobs=2"]
    [first] = t.reprise("hunt", *buggy, *endless, "--first", status=1)["findings"]
    t.require(first["faults_after"] < first["faults_before"], "--first did not shrink")
    t.reprise("hunt", *clean, *endless, "--seconds=1", status=0)
    timed = t.start_reprise(
        "hunt",
        *clean,
        *endless,
        "--budget=4",
        under=["bash", "-c", 'TIMEFORMAT="%U %S"; time "$@"', "-"],
    )
    said, used = timed.answer(0)["cpu_seconds"], sum(map(float, timed.stderr().split()[-2:]))
    t.require(4 <= said <= 5, f"a budget of 4 s used {said}")
    t.require(abs(said - used) <= 0.1 * used, f"cpu_seconds is {said}; the kernel says {used}")
    for number in signal.SIGINT, signal.SIGTERM:
        hunt = t.start_reprise("hunt", *buggy, *endless, state=number.name)
        wait_for("a failure", lambda: t.reprise("report", state=number.name).get("findings"))
        hunt.signal(number)
        t.same("status", hunt.answer(1)["status"], "stopped")


@promise
def profiles_are_kept(t):
    """A profile needs no rebuild, is obeyed, is stored, and is named in the replay command."""
    buggy = t.subjects.build("common")
    for kinds, status in (["crash", "pause"], 0), (["power_loss"], 1), ([], 0):
        profile = t.file("only.toml", f"only_faults = {json.dumps(kinds)}\n")
        hunt = t.reprise(
            "hunt", *buggy, "--seeds=0..200", "--jobs=2", "--profile", profile, status=status
        )
        fired = {it["name"] for it in hunt["coverage"]["faults"] if it["total"]}
        t.same("faults that struck", fired, set(kinds))
    t.require("boot.never" in hunt["never_fired"]["probes"], "a dead probe went unreported")
    profile = t.file("mine.toml", 'only_faults = ["power_loss"]\nduration = "7s"\n')
    hunt = t.reprise("hunt", *buggy, "--seeds=0..50", "--profile", profile, "--jobs=2", status=1)
    seed = t.reprise("seeds")["failing"][0]
    wanted = t.reprise("replay", seed, *buggy, "--profile", profile)["trace_hash"]
    profile.unlink()
    listing = t.start(PROGRAMS / "reprise", "seeds", "--state=state")
    listing.wait()
    command = re.search(r"reprise (replay .*)", listing.stdout() + listing.stderr())[1]
    again = t.start("sh", "-c", f"{PROGRAMS}/reprise {command.replace('SEED', seed)} --json")
    t.same("the printed command's run", again.answer(1)["trace_hash"], wanted)


@promise
def init_overwrites_nothing(t):
    """`init` needs no git repository, overwrites nothing, and joins a workspace."""

    def contents(folder):
        return {
            it: hashlib.sha1(it.read_bytes()).digest() for it in folder.rglob("*") if it.is_file()
        }

    t.reprise("init", "fresh", status=0)
    for name in [it.relative_to(t.directory / "fresh") for it in contents(t.directory / "fresh")]:
        folder = t.directory / f"holds-{name.name.strip('.').replace('.', '-').lower()}"
        (folder / name).parent.mkdir(parents=True)
        (folder / name).write_text("mine")
        t.reprise("init", folder)
        added = "\n.reprise/\n" if name.name == ".gitignore" else ""
        t.same(f"init beside {name}", (folder / name).read_text(), f"mine{added}")
    before = contents(t.directory / "fresh")
    t.reprise("init", "fresh", status=2)
    t.same("init twice", contents(t.directory / "fresh"), before)
    workspace = t.directory / "workspace"
    workspace.mkdir()
    (workspace / "Cargo.toml").write_text('[workspace]\nresolver = "3"\nmembers = []\n')
    t.reprise("init", "member", cwd=workspace, status=0)
    metadata = t.start("cargo", "metadata", "--no-deps", "--format-version=1", cwd=workspace)
    metadata.wait()
    t.same("members", [it["name"] for it in json.loads(metadata.stdout())["packages"]], ["member"])


@promise
def documented_flags_exist(t):
    """Every command and flag that the README and the docs name is known to the programs."""

    def helps(program, path=()):
        asked = t.start(PROGRAMS / program, *path, "--help")
        t.same(f"{program} {path} --help", asked.wait(), 0)
        listed = re.search(r"Commands:\n(.*?)\n\n", asked.stdout(), re.S)
        inner = set(re.findall(r"^  (\w+)", listed[1], re.M)) - {"help"} if listed else []
        return {" ".join([program, *path]): asked.stdout()} | {
            name: text for it in inner for name, text in helps(program, (*path, it)).items()
        }

    known = helps("reprise") | helps("chainkv")
    for page in [ROOT / "README.md", ROOT / "zoo/README.md", *ROOT.glob("docs/*.md")]:
        for line in re.findall(
            r"(?:^|[`$ ])((?:reprise|chainkv) [a-z][^`#\n]*)", page.read_text(), re.M
        ):
            command = max((it for it in known if f"{line} ".startswith(f"{it} ")), key=len)
            for flag in re.findall(r" \[?(--[a-z-]+)", line) if " " in command else []:
                t.require(flag in known[command], f"{page.name}: {command} has no {flag}")
