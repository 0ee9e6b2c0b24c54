"""Bad input gets an error and exit status 2: never a crash, a hang, a finding or a pass."""

import copy
import functools
import operator
import re

from trial import Abandoned, promise

LARGEST = 2**64 - 1


def attempt(t, what, *words, **options):
    """The answer, or None after recording that there was none."""
    try:
        return t.start_reprise(*words, **options).answer(patience=120)
    except Abandoned as reason:
        t.require(False, f"{what}: {reason}")


def refused(t, what, *words, naming="", **options):
    if answer := attempt(t, what, *words, **options):
        if t.same(f"{what}: exit status", answer["exit"], 2):
            t.require(naming in answer["error"], f"{what}: {answer['error']!r} lacks {naming!r}")


@promise
def arguments(t):
    """A command that cannot do its job exits with 2, and `--json` then gives the error."""
    clean = t.subjects.build("clean")
    t.file("text", "not a program")
    (t.directory / "folder").mkdir()
    for line in [
        "hunt --seeds=5..2",
        "hunt --seeds=5..5",
        "hunt --seeds=7",
        "hunt --seeds=-1..4",
        f"hunt --seeds=0..{2**64 + 1}",
        "hunt --jobs=0",
        "hunt --budget=-1",
        "hunt --budget=nan",
        "hunt --seconds=-1",
        "hunt --seconds=nan",
        "hunt --nonsense",
        "hunt --profile=missing",
        "hunt --profile=folder",
        "hunt --detach",
        "hunt --farm=nonsense",
        f"replay {2**64}",
        "replay 0x",
        "replay F-123456",
        "replay missing.json",
        "replay folder",
        "replay text",
        "replay 1 --node=n9",
        "replay 1 --from=soon",
        "replay 1 --trace=/dev/full",
        "replay 1 --trace=folder",
        "shrink missing.json",
        "verify missing.json",
        "verify 7",
        "explain F-123456",
    ]:
        refused(t, line, *line.split(), *clean)
    for line in [
        "nonsense",
        "hunt",
        "build",
        "seeds hunt-99",
        "report hunt-99",
        "hunt --resume",
        "hunt --build=abcdef",
        "hunt --build=./text",
        "hunt --build=/bin/true",
        "hunt --build=/bin/cat",
        "hunt --build=./folder",
        "zoo",
        "init /proc/nowhere",
        "farm up --listen=nonsense",
        "farm work",
        "farm serve --database=/proc/nowhere",
    ]:
        refused(t, line, *line.split())
    refused(t, "a file as --state", "hunt", *clean, "--seeds=0..1", state="text")
    for limit in "--budget=1e300", "--budget=inf", "--seconds=1e19", f"--seconds={LARGEST}":
        answer = attempt(t, limit, "hunt", *clean, "--seeds=0..5", "--jobs=1", limit)
        t.require(not answer or answer["exit"] == 2 or answer["seeds_checked"] == 5, limit)


@promise
def profiles(t):
    """An unknown field or an impossible value in a profile is an error that names the field."""
    hunt = ["hunt", *t.subjects.build("clean"), "--seeds=0..6", "--jobs=1", "--profile"]
    for line in [
        'durration = "1s"',
        'duration = "soon"',
        'duration = "-1s"',
        "duration = 5",
        'only_faults = ["meteor"]',
        "workload.clients = 0",
        "workload.keys = 0",
        "workload.keys = [9, 2]",
        "workload.mix = { fly = 1 }",
        "faults.crash.percent = 101",
        'faults.crash.every = "0s"',
        "faults.loss.per_million = 1000001",
        "faults.meteor.percent = 1",
        "settings.unheard_of = 1",
        "settings.panic = 2",
        "guided.fresh_percent = 101",
        'guided.signals = ["omens"]',
        "buggify.sites.nowhere = 0",
        "aim.role_percent = -1",
    ]:
        field = line.split(" =")[0].split(".")
        naming = next((it for it in field if it in ("meteor", "nowhere")), field[-1])
        refused(t, line, *hunt, t.file("profile.toml", line), naming=naming)
    # These may be refused or obeyed, but the system is correct, so none may blame it.
    for line in [
        'duration = "0s"',
        'duration = "1us"',
        'calm = "0s"',
        "workload.rate = 0",
        "workload.key_skew = 0",
        "workload.key_skew = 1000",
        "workload.mix_spread = 0",
        "workload.omit_percent = 100",
        "workload.mix = { take = 0 }",
        "bursts.rate = 0",
        'bursts.lasts = "0s"',
        "spells.rate = 0",
        'aim.episode_gap = "0s"',
        'faults.crash.lasts = "0s"',
        'faults.crash.lasts = "18000000000000s"',
        'duration = "18000000000000s"',
        'faults.crash.every = "1us"',
        "workload.value_bytes_min = 5000",
        "workload.clients = 4000000000",
        "workload.keys = 4294967295",
        "bursts.count = 4000000000",
        "aim.patterns = 4000000000",
        "settings.network_latency_us = 0",
        "settings.sync_latency_us = 0",
        "settings.skew_bound_ms = 0",
    ]:
        if answer := attempt(t, line, *hunt, t.file("profile.toml", line)):
            t.require(
                answer["exit"] != 1,
                f"{line}: a correct system is blamed: "
                f"{[(it['kind'], it['symptom']) for it in answer.get('findings', [])]}",
            )


def leaves(value, path=()):
    if not isinstance(value, (dict, list)):
        return [(path, value)]
    inner = value.items() if isinstance(value, dict) else enumerate(value)
    return [leaf for key, it in inner for leaf in leaves(it, (*path, key))]


def with_leaf(plan, path, value):
    plan = copy.deepcopy(plan)
    functools.reduce(operator.getitem, path[:-1], plan)[path[-1]] = value
    return plan


PICK = {"per_million": 500000, "to": {"nodes": [1]}}
# One of each kind in docs/faults.md, written from that page.
ACTIONS = [
    "crash",
    "power_loss",
    "pause",
    "suspend",
    {"partition": {"one_way": True}},
    {"loss": PICK},
    {"corrupt": PICK},
    {"duplicate": PICK},
    {"clog": PICK},
    {"reorder": {"pick": PICK, "by": "1s"}},
    "swizzle",
    "break_connections",
    "disk_stall",
    {"disk_slow": {"by": "300ms"}},
    "job_stall",
    "sync_failure",
    "disk_full",
    "bit_rot",
    "misdirected_write",
    "wipe",
    {"rollback": {"by": "1s"}},
    {"clock_offset": {"micros": 1000}},
    {"clock_drift": {"per_million": 1000}},
    {"clock_break": {"micros": 900000}},
]


@promise
def plans(t):
    """A plan edited by hand either runs or is refused. It never crashes the simulator."""
    clean = t.subjects.build("clean")
    base = t.reprise("plan", 3, *clean, status=0)
    del base["exit"]
    base["workload"]["bursts"] = base["workload"]["bursts"][:1]
    fault = {"at": "2s", "lasts": "3s", "target": {"nodes": [0]}, "do": "crash"}
    for wrong, naming in [
        ({"target": {"nodes": [3]}}, "3"),
        ({"target": {"role": "king"}}, "king"),
        ({"do": "meteor"}, "meteor"),
        ({"last": "1s"}, "last"),
        ({"at": 2}, "at"),
        ({"on": {"probe": "nowhere"}}, "nowhere"),
        ({"target": "prober"}, "probe"),
        ({"do": {"buggify": {"site": "nowhere", "per_million": 1}}}, "nowhere"),
        ({"do": {"loss": {"per_million": 1, "kind": "fax"}}}, "fax"),
    ]:
        plan = t.file("plan.json", base | {"faults": [fault | wrong]})
        refused(t, wrong, "replay", plan, *clean, naming=naming)
    for text in "", "{", "[]", "{}", "[" * 100000:
        refused(t, f"the plan {text:.9}", "replay", t.file("plan.json", text), *clean)

    trigger = {"on": {"probe": "boot.recovered", "after_calls": 2, "delay": "1ms"}, "salt": 1}
    whole = base | {"faults": [fault, fault | trigger] + [fault | {"do": it} for it in ACTIONS]}
    t.reprise("replay", t.file("plan.json", whole), *clean, status=0)
    for path, value in leaves(whole):
        is_repeat = path[0] == "faults" and path[1] > 4 and path[2] != "do"
        if isinstance(value, str):
            extremes = ["0s", f"{LARGEST}us", f"{2**63 - 1}us"] if value[0].isdigit() else []
        else:
            extremes = [0, 2**32 - 1, 2**63 - 1, -(2**63), LARGEST]
        extremes = [] if is_repeat else extremes
        for extreme in extremes:
            what = f"{'.'.join(map(str, path))} = {extreme}"
            plan = t.file("plan.json", with_leaf(whole, path, extreme))
            if answer := attempt(t, what, "replay", plan, *clean):
                # At the highest rate, the subject's list of tickets really does outgrow the limit.
                blame = answer.get("violation")
                is_fair = blame and path == ("workload", "rate") and blame["property"] == "memory"
                t.require(is_fair or not blame, f"{what}: a correct system is blamed: {blame}")
                # An error that names the limits invites them.
                if limits := re.search(r"use (\S+) to (\S+)$", answer.get("error", "")):
                    edges = [it if it.endswith("s") else int(it) for it in limits.groups()]
                    extremes += [it for it in edges if it not in extremes]
