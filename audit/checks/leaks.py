"""Leaks, crashes and hangs are findings of their own kinds (docs/determinism.md)."""

import signal
import time

from checks.replay import same_everywhere
from trial import descendants, promise, send, together

TRAPPED = {
    "instant": "clock",
    "cycles": "clock",
    "hasher": "entropy",
    "thread": "thread",
    "file": "file",
    "socket": "socket",
    "variable": "environment",
    "directory": "environment",
    "pid": "process",
    "sleep": "sleep",
    "system_call": "system_call",
}
# With what the finding must be named for.
COMPARED = {
    "heap_address": "timer",
    "stack_address": "timer",
    "code_address": "timer",
    "uninitialised": "mistakes.rs",
    "variables": "timer",
    "arguments": "timer",
    "static": "CALLS",
    "thread_local": "FIRST_LUCK",
    "rdrand": "timer",
}
CRASHES = {
    "panic": "panic",
    "caught_panic": "panic",
    "segfault": "segfault",
    "abort": "signal",
    "exit": "exit",
    "recursion": "stack_overflow",
    "memory": "memory",
    "output": "output",
}
HANGS = {"spin": "spin", "deadlock": "blocked", "standstill": "standstill"}


def hunt_with(t, switches, seeds, **options):
    """Every seed from 0 to 4 restarts a node, and so meets the mistake that is switched on."""
    profile = t.file("-".join(switches) + ".toml", "".join(f"settings.{it} = 1\n" for it in switches))
    words = *t.subjects.build("clean"), "--profile", profile, "--seeds", seeds, "--jobs=2"
    return t.reprise("hunt", *words, **options)


def hunt_mistake(t, mistake, seeds="0..4"):
    """Its one finding."""
    hunt = hunt_with(t, [mistake], seeds, status=1)
    t.same(f"{mistake}: findings", len(hunt["findings"]), 1)
    return hunt["findings"][0]


@promise
def deaths(t):
    """A crash or a hang is a result for its seed alone, and shrinks and replays like any other."""
    for mistake, named in (HANGS | CRASHES).items():
        found = hunt_mistake(t, mistake, seeds="0..1" if mistake == "spin" else "0..4")
        kind = "hang" if mistake in HANGS else "crash"
        t.same(mistake, (found["kind"], found["property"], found["faults_after"]), (kind, named, 1))
        t.same(mistake, t.reprise("replay", found["id"], status=1)["violation"]["property"], named)


@promise
def trapped(t):
    """A reach for the real world stops the run, and names its line."""
    for mistake, named in TRAPPED.items():
        found = hunt_mistake(t, mistake)
        t.same(
            mistake,
            (found["kind"], found["property"], found["seeds"]),
            ("nondeterminism", named, 4),
        )
        t.require("src/mistakes.rs:" in str(found), f"{mistake}: no line in {found}")


@promise
def compared(t):
    """A leak that cannot be trapped shows between a seed's two runs, even in a hunt of one seed."""
    for mistake, named in COMPARED.items():
        for seeds in "0..4", "2..3":
            found = hunt_mistake(t, mistake, seeds=seeds)
            t.same(mistake, (found["kind"], found["property"]), ("nondeterminism", "mismatch"))
            told = f"{found['symptom']}: {found['summary']}"
            t.require(named in told, f"{mistake} is told as {told!r}")
        t.reprise("replay", found["id"], status=1)
        t.reprise("explain", found["id"], "--jobs=2", status=1)


@promise
def in_odd_places(t):
    """A leak or a death outside a node's handlers is a finding too, and never the driver's end."""

    def kinds(mistake, place, seeds="0..4"):
        hunt = hunt_with(t, [mistake, f"in_{place}"], seeds, state=place)
        for found in hunt.get("findings", []):
            t.reprise("replay", found["id"], status=1, state=place)
            t.reprise("explain", found["id"], "--jobs=2", status=1, state=place)
        return hunt.get("error") or {it["kind"] for it in hunt["findings"]}

    def try_place(place):
        for mistake, kind in [
            ("panic", "crash"),
            ("segfault", "crash"),
            ("deadlock", "hang"),
            ("instant", "nondeterminism"),
        ]:
            t.same(f"{mistake} in {place}", kinds(mistake, place), {kind})

    together(try_place, ["boot", "drop", "setup", "finish", "stats"])
    for place in "boot", "stats":
        t.same(f"an address in {place}", kinds("stack_address", place), {"nondeterminism"})
    # One seed in 512 is compared, chosen as if by chance, so this many hold about twenty.
    t.same(
        "an address in a log line", kinds("stack_address", "log", "0..10000"), {"nondeterminism"}
    )
    # The promised rate gives fewer than eight once in a thousand builds.
    caught = t.reprise("seeds", state="log", status=0)["failing"]
    t.require(len(caught) >= 8, f"only {len(caught)} seeds in 10,000 had their words compared")
    t.note(f"a leak in a log line showed in {len(caught)} seeds of 10,000")

    # A node's state is described only on request, so a hunt need not notice. A story must survive.
    profile = t.file("odd.toml", "settings = { panic = 1, in_state = 1 }")
    story = t.reprise(
        "explain", 1, *t.subjects.build("common"), "--profile", profile, "--no-shrink"
    )
    t.require(
        story["exit"] == 2 or story["report"]["kind"] == "violation",
        f"explain tells of {story!r:.300}",
    )


@promise
def answered(t):
    """If a system asks, its reaches for entropy and the time are answered, and nothing else is."""
    answered = t.subjects.build("answered")
    for mistake, status in ("instant", 0), ("hasher", 0), ("cycles", 1), ("file", 1), ("static", 1):
        profile = ["--profile", t.file("answered.toml", f"settings.{mistake} = 1")]
        t.reprise("hunt", *answered, *profile, "--seeds=0..100", "--jobs=2", status=status)
        if status == 0:
            same_everywhere(t, 1, *answered, *profile)


@promise
def no_false_alarms(t):
    """A build's process that is killed or paused from outside costs time, and is no finding."""
    words = ["hunt", *t.subjects.build("common"), "--seeds=0..4000", "--no-shrink", "--jobs=2"]
    calm = t.reprise(*words, status=1, state="calm")
    hunt, blows = t.start_reprise(*words), 0
    while hunt.is_running():
        time.sleep(0.2)
        if builds := descendants(hunt.pid):
            blows += 1
            victim = builds[blows % len(builds)]
            if blows == 3:
                send(victim, signal.SIGSTOP)
                time.sleep(7)
                send(victim, signal.SIGCONT)
            else:
                send(victim, signal.SIGTERM if blows % 2 else signal.SIGKILL)
    harmed = hunt.answer(1)
    t.require(blows > 3, "the hunt ended before it was harmed")
    t.same(
        "kinds",
        [(it["kind"], it["symptom"]) for it in harmed["findings"]],
        [("violation", "repeated ticket")],
    )
    t.same("stats", harmed["stats"], calm["stats"])
    t.same("failing", t.reprise("seeds")["failing"], t.reprise("seeds", state="calm")["failing"])

    seed, buggy = harmed["findings"][0]["example_seed"], t.subjects.build("common")
    for words in ["verify", harmed["findings"][0]["id"], *t.subjects.build("clean")], [
        "shrink",
        seed,
        *buggy,
    ]:
        wanted, process = t.reprise(*words, "--jobs=1"), t.start_reprise(*words, "--jobs=1")
        while process.is_running():
            time.sleep(0.25)
            for victim in descendants(process.pid)[:1]:
                send(victim, signal.SIGKILL)
        t.same(words[0], process.answer() | {"cpu_seconds": 0}, wanted | {"cpu_seconds": 0})
