"""Whether a run gave right answers. None of this depends on how fast it was."""

import concurrent.futures
import hashlib
import json
import os
import subprocess
import sys
import tempfile
from argparse import Namespace
from pathlib import Path

import diary


def undisturbed(args: Namespace) -> None:
    """Hunt this machine's part of the flood's seeds, with no farm and no faults"""
    kit = args.kit
    for build, seeds in kit.failing(args).items():
        first, end = (seeds * it // args.machines for it in [args.number, args.number + 1])
        with tempfile.TemporaryDirectory() as state:
            hunt = kit.reprise("hunt", "--build", build, "--seeds", f"{first}..{end}", "--no-shrink",
                               "--jobs", args.jobs, "--state", state, stderr=subprocess.DEVNULL)
            failing = kit.reprise("seeds", hunt["campaign"], "--state", state)
        (args.out / f"undisturbed-{build.name}.json").write_text(f"{json.dumps(hunt)}\n{json.dumps(failing)}\n")


def replay(kit, build, plan):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "plan.json").write_text(plan)
        run = kit.reprise("replay", "plan.json", "--build", build, "--trace", "trace", cwd=folder,
                          stderr=subprocess.DEVNULL)
        with open(Path(folder, "trace"), "rb") as trace:
            return {"violation": run["violation"], "trace": hashlib.file_digest(trace, "sha256").hexdigest()}


def replay_all(kit, findings, build=None):
    """Each finding's violation, and the digest of its whole trace, on this machine."""
    runs = [(build or kit.folder / it["build"], json.dumps(it["finding"]["plan"])) for it in findings]
    with concurrent.futures.ThreadPoolExecutor(min(8, os.cpu_count())) as pool:
        replays = {run: pool.submit(replay, kit, *run) for run in set(runs)}
    return [replays[run].result() for run in runs]


def users_folder(run):
    return next(run.glob("*/marks.jsonl")).parent


def hunts(phase):
    """The summary and the failing seeds of each campaign in a phase's folder."""
    for path in sorted(phase.glob("*.json")):
        # One may be half written, while the run goes on.
        if len(lines := diary.read(path)) == 2:
            yield lines


def faults(run: Path) -> dict[str, list[float]]:
    """When workers were last heard of, and when coordinators were started again."""
    overview = json.loads((users_folder(run) / "overview-flood-over.json").read_text())
    workers = [it for it in overview["workers"] if it["name"].endswith("/tapped")]
    lost = [it["seen"] for it in workers if not it["alive"]]
    boots = [it["at"] for path in run.glob("*/boots.jsonl") for it in diary.read(path)[1:]]
    return {f"the loss of {len(lost)} of {len(workers)} workers": lost, f"{len(boots)} restarts of coordinators": boots}


def check(args):
    """Judge a run"""
    kit, users, verdicts = args.kit, users_folder(args.run), []

    def require(holds, what):
        print(f"{'kept' if holds else 'BROKEN':8}{what}", flush=True)
        verdicts.append(holds)

    judge = subprocess.run([kit.audit, "judge", users / "record", "--local", *args.run.glob("*/undisturbed-*.json")])
    require(judge.returncode == 0, "every promise above")
    exits = {user: status for it in diary.read(users / "exits.jsonl") for user, status in it["statuses"].items()}
    require(set(exits.values()) == {0}, f"{len(exits)} users had every answer")
    # The clean campaigns passed no tap, so for them there is only this.
    audits = diary.read(users / "audits.jsonl")
    require(audits and all(it["finished"] and not it["problems"] for it in audits),
            f"by the farm's own audit of {len(audits)} campaigns, each of"
            f" {sum(it['passed'] + it['failed'] for it in audits)} seeds has one result")

    whole = {}
    for build, seeds in kit.failing(args).items():
        parts = [diary.read(it) for it in args.run.glob(f"*/undisturbed-{build.name}.json")]
        wanted = sorted(int(seed) for _, it in parts for seed in it["failing"])
        whole[build] = {hunt["campaign"]: sorted(map(int, failing["failing"])) for hunt, failing in hunts(users / "flood")
                        if (hunt["build_id"], hunt["first_seed"], hunt["seeds_checked"]) == (parts[0][0]["build_id"], "0", seeds)}
        require(sum(it["seeds_checked"] for it, _ in parts) == seeds and whole[build] and all(it == wanted for it in whole[build].values()),
                f"{len(whole[build])} whole hunts of `{build.name}` have the undisturbed {len(wanted)} failing seeds of {seeds}")
    whole = whole[kit.flood]

    flooding = [line["at"] for line in diary.read(users / "campaigns-flood.jsonl")
                if any(name in line and 0 < line[name][2] < args.flood_seeds for name in whole)]
    for fault, times in faults(args.run).items():
        require(times and all(any(abs(at - it) < 2 for it in flooding) for at in times), f"whole floods were under way at {fault}")

    findings = [it for path in users.glob("findings-*.json") for it in json.loads(path.read_text()) if it["finding"]["shrunk"]]
    here = replay_all(kit, findings)
    same = [it["replay"] == run and (run["violation"] or {}).get("summary") == it["finding"]["failure"]["summary"]
            for it, run in zip(findings, here)]
    require(same and all(same), f"{sum(same)} of {len(same)} shrunk findings replay byte for byte here"
                                f" ({len({it['trace'] for it in here})} different traces)")

    flooded = [it for it in findings if it["campaign"] in whole]
    for it in flooded:
        it["bugs"] = []
    for bug in sorted(kit.bugs.iterdir()):
        for it, run in zip(flooded, replay_all(kit, flooded, bug)):
            it["bugs"] += [bug.name] if run["violation"] else []
    for bug in sorted(it.name for it in kit.bugs.iterdir()):
        own = {it["campaign"] for it in flooded if it["bugs"] == [bug]}
        require(own and own == set(whole), f"{len(own)} whole floods have a shrunk finding that only {bug} fails")
    for it in flooded:
        finding = it["finding"]
        print(f"          {it['campaign']:18}{finding['id']}{finding['seeds']:7} seeds, {finding['faults_before']} faults"
              f" to {len(finding['plan']['faults'])}: {finding['failure']['property']}, by {' and '.join(it['bugs'])}")
    sys.exit(0 if all(verdicts) else 1)
