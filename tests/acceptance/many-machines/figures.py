"""How fast a run was, and what it cost. None of this is judged."""

import collections
import datetime
import json
import re
import statistics

import diary
from check import hunts, users_folder

# The last workers to join are given this long to fetch the build.
SETTLING = 10
OWNER, CPU, CHECKED, FAILED = range(4)


class Run:
    def __init__(self, folder):
        self.users = users_folder(folder)
        self.marks = {it["name"]: it["at"] for it in diary.read(self.users / "marks.jsonl")}
        self.campaigns = diary.read(self.users / "campaigns.jsonl")
        self.metrics = [diary.read(path) for path in sorted(self.users.glob("metrics-*.jsonl"))]
        self.machines = {it.parent: json.loads(it.read_text()) for it in sorted(folder.glob("*/machine.json"))}
        self.alone = {it.parent: json.loads(it.read_text()) for it in folder.glob("*/alone.json")}

    def overview(self, mark):
        return json.loads((self.users / f"overview-{mark}.json").read_text())

    def series(self, count, owner=""):
        """The sum of a count over some users' campaigns, at each moment."""
        latest, series = {}, []
        for line in self.campaigns:
            latest |= {name: it[count] for name, it in line.items() if name != "at" and it[OWNER].startswith(owner)}
            series.append((line["at"], sum(latest.values())))
        return series


def rate(series, start, end):
    """How fast a counter rose. One that fell belongs to a process that was started again."""
    inside = [it for it in series if start <= it[0] <= end]
    if len(inside) < 2:
        return 0
    return sum(max(0, b[1] - a[1]) for a, b in zip(inside, inside[1:])) / (inside[-1][0] - inside[0][0])


def rates(series, start, end, width):
    return [(at, rate(series, at, at + width)) for at, _ in series if start <= at <= end - width]


def spread(values, form=".2f"):
    values = sorted(values)
    return f"{values[0]:{form}} to {values[-1]:{form}}, median {statistics.median(values):{form}}"


def clean(run):
    start, end = run.marks["clean"] + SETTLING, run.marks["clean-over"]
    before, after = ({it["name"]: it["seeds_checked"] for it in run.overview(mark)["workers"]}
                     for mark in ["clean", "clean-over"])
    kinds = collections.defaultdict(list)
    for folder, hunt in run.alone.items():
        farmed = (after.get(hunt["name"], 0) - before.get(hunt["name"], 0)) / (end - run.marks["clean"])
        kinds[run.machines[folder]["kind"]].append((hunt["seeds_checked"] / hunt["elapsed_seconds"], farmed))
    for kind, speeds in kinds.items():
        print(f"{len(speeds)} of {kind}: alone {spread(it[0] for it in speeds)} seeds a second;"
              f" on the farm {spread((100 * b / a for a, b in speeds), '.0f')}% of that")
    alone = sum(it[0] for speeds in kinds.values() for it in speeds)
    checked = run.series(CHECKED, "clean")
    speed, stretches = rate(checked, start, end), [it[1] for it in rates(checked, start, end, 30)] or [0]
    print(f"clean: {len(after)} workers recorded {speed:.1f} a second over {end - start:.0f} s, which is"
          f" {speed * 0.0864:.1f} million a day, and {speed / alone:.1%} of the {alone:.1f} that {len(run.alone)} did alone")
    print(f"  in 30 s: {spread(stretches, '.1f')}; {rate(run.series(CPU, 'clean'), start, end):.1f} cores busy")
    flood_builds = {it["status"]["build_id"] for it in json.loads((run.users / "findings.json").read_text())
                    if it["build"] == "flood"}
    farmed = [it for it, _ in hunts(run.users) if it["build_id"] not in flood_builds]
    first = [it for it in farmed if it["campaign"] == "farm-1"]
    for what, them in [("the clean campaign", first), ("all clean campaigns", farmed), ("alone", run.alone.values())]:
        slowest = max(them, key=lambda it: it["slowest_run_ms"])
        print(f"  {what}: {sum(it['seeds_checked'] for it in them)} seeds, {sum(it['seeds_failed'] for it in them)} failed;"
              f" slowest run {slowest['slowest_run_ms']:.0f} ms, seed {slowest['slowest_seed']};"
              f" largest process {max(it['peak_memory_bytes'] for it in them) >> 20} MiB")
    return {"workers": len(after), "alone": alone, "farm": speed, "worst": min(stretches), "best": max(stretches)}


def rollout(run, speed):
    start, end = run.marks["rollout"], run.marks["rollout-over"]
    checked = run.series(CHECKED, "rollout")
    first = next(at for at, count in checked if count)
    full = next((at for at, now in rates(checked, start, end, 4) if now >= 0.9 * speed), float("inf"))
    fetched = []
    for folder in run.alone:
        lines = (it for it in diary.read(folder / "worker.log") if it.get("message") == "fetched a build")
        times = (datetime.datetime.fromisoformat(it["timestamp"]).timestamp() for it in lines)
        fetched += [at - start for at in times if start < at < end][:1]
    lost = (end - start) * (1 - rate(run.series(CHECKED), start, end) / speed)
    print(f"rollout: first result after {first - start:.1f} s; 90% of full speed from {full - start:.1f} s;"
          f" {lost:.1f} s of the farm's work lost\n  {len(fetched)} workers had the build after {spread(fetched, '.1f')} s")


def flood(run):
    start, end = run.marks["flood"], run.marks["flood-over"]
    failed = run.series(FAILED, "flood")
    expired = run.overview("flood-over")["leases_expired"], run.overview("rollout-over")["leases_expired"]
    print(f"flood: {failed[-1][1]} failing seeds, at most {max(it[1] for it in rates(failed, start, end, 5)):.0f} a second;"
          f" {expired[0] - expired[1]} leases expired in it, and {expired[1]} before")
    start, end = run.marks["crowd"] + SETTLING, run.marks["crowd-over"]
    alive = [it["farm_workers"] for lines in run.metrics for it in lines if start < it["at"] < end and "farm_workers" in it]
    print(f"  among all the users, {rate(run.series(CPU), start, end):.1f} cores were busy,"
          f" of {statistics.mean(alive):.1f} workers alive; {rate(run.series(CHECKED), start, end):.1f} seeds a second")


def load(run, phase, start, end):
    def total(pattern):
        names = {name for lines in run.metrics for name in lines[-1] if re.fullmatch(pattern, name)}
        return sum(rate([(it["at"], it.get(name, 0)) for it in lines], start, end)
                   for name in names for lines in run.metrics)

    def within(route, share):
        all_of = total(f'coordinator_request_seconds_count.route="{route}".')
        bounds = (2.0 ** power for power in range(-9, 4))
        answered = 'coordinator_request_seconds_bucket.le="{}",route="{}".'
        return next((f"{it:.3g}" for it in bounds if total(answered.format(it, route)) >= share * all_of), "more")

    exchanges = total('coordinator_requests_total.route="/v1/exchange",status="200".')
    refused = total('coordinator_requests_total.*status="5..".') * (end - start)
    print(f"load in {phase}: {exchanges:.0f} exchanges and {total('coordinator_transactions_total'):.0f} transactions a second;"
          f" lock held {total('coordinator_lock_seconds_total'):.0%}; {refused:.0f} refused; 99% within"
          f" {within('/v1/exchange', 0.99)} s for exchanges, {within('/v1/campaigns/.id.', 0.99)} s for statuses")
    for folder, machine in run.machines.items():
        lines = [it for it in diary.read(folder / "load.jsonl") if start <= it["at"] <= end]
        if machine["part"] == "worker" or not lines:
            continue
        program = {"coordinator": "reprise", "users": "farm-audit"}.get(machine["part"], "postgres")
        busy, sent, received = ([(it["at"], it[count]) for it in lines] for count in ["busy", "sent", "received"])
        own = [(it["at"], it["cpu"].get(program, 0)) for it in lines]
        def peak(series):
            return max((it[1] for it in rates(series, start, end, 5)), default=0)
        print(f"  {machine['part']:12}{rate(own, start, end):5.2f} cores (busiest 5 s {peak(own):.2f}),"
              f" {max(it['memory'].get(program, 0) for it in lines) >> 20:4} MiB; whole machine"
              f" {rate(busy, start, end):.2f} ({peak(busy):.2f}) of {machine['cores']}; MB a second in"
              f" {rate(received, start, end) / 1e6:.1f}, out {rate(sent, start, end) / 1e6:.1f} ({peak(sent) / 1e6:.0f})")


def figures(args):
    """Measure a run. For each user's waits and share, give the tap's record to `farm-audit figures`"""
    run = Run(args.run)
    servers = collections.Counter(it["kind"] for it in run.machines.values() if it["part"] != "worker")
    print("servers:", dict(servers))
    speeds = clean(run)
    rollout(run, speeds["farm"])
    flood(run)
    for phase in ["clean", "rollout", "flood"]:
        load(run, phase, run.marks[phase], run.marks[f"{phase}-over"])
