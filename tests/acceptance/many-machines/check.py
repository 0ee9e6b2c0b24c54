"""Whether a run gave right answers. None of this depends on how fast it was."""

import concurrent.futures
import hashlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import diary


def undisturbed(args):
    """Hunt the flood's seeds here, with no farm and no faults, and keep the result in the kit"""
    kit = args.kit
    for build in kit.failing:
        with tempfile.TemporaryDirectory() as state:
            hunt = kit.reprise("hunt", "--build", build, "--seeds", f"0..{args.flood_seeds}", "--no-shrink",
                               "--jobs", args.jobs, "--state", state)
            failing = kit.reprise("seeds", hunt["campaign"], "--state", state)
        kit.undisturbed(build).write_text(f"{json.dumps(hunt)}\n{json.dumps(failing)}\n")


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


def hunts(users):
    """Each campaign's summary, and its failing seeds."""
    for path in sorted((users / "results").glob("*.json")):
        # One may be half written, while the run goes on.
        if len(lines := diary.read(path)) == 2:
            yield lines


def check(args):
    """Judge a run. The tap's record must be beside the rest of what the users' machine left"""
    kit, users, verdicts = args.kit, users_folder(args.run), []

    def require(holds, what):
        print(f"{'kept' if holds else 'BROKEN':8}{what}", flush=True)
        verdicts.append(holds)

    judge = subprocess.run([kit.audit, "judge", users / "record", "--local", *map(kit.undisturbed, kit.failing)])
    require(judge.returncode == 0, "every promise above")
    exits = diary.read(users / "exits.jsonl")[0]["statuses"]
    require(set(exits.values()) == {0}, f"{len(exits)} users had every answer")
    # The clean campaigns passed no tap, so for them there is only this.
    audits = diary.read(users / "audits.jsonl")
    require(audits and all(it["finished"] and not it["problems"] for it in audits),
            f"by the farm's own audit of {len(audits)} campaigns, each of"
            f" {sum(it['passed'] + it['failed'] for it in audits)} seeds has one result")

    whole = {}
    for build in kit.failing:
        local, local_failing = map(json.loads, kit.undisturbed(build).read_text().splitlines())
        whole[build] = {hunt["campaign"]: failing for hunt, failing in hunts(users)
                        if all(hunt[it] == local[it] for it in ["build_id", "first_seed", "seeds_checked"])}
        require(whole[build] and all(it["failing"] == local_failing["failing"] for it in whole[build].values()),
                f"{len(whole[build])} whole hunts of `{build.name}` have the undisturbed {local['seeds_failed']}"
                f" failing seeds of {local['seeds_checked']}")
    whole = whole[kit.flood]

    findings = [it for it in json.loads((users / "findings.json").read_text()) if it["finding"]["shrunk"]]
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
        print(f"          {it['campaign']:9}{finding['id']}{finding['seeds']:7} seeds, {finding['faults_before']} faults"
              f" to {len(finding['plan']['faults'])}: {finding['failure']['property']}, by {' and '.join(it['bugs'])}")
    sys.exit(0 if all(verdicts) else 1)
