"""How fast a run was, and what it cost. None of this is judged."""

import collections
import json
import math
import re
import statistics

import diary
from check import hunts, users_folder

# Those who come last are given this long to begin.
SETTLING = 10
OWNER, CPU, CHECKED, FAILED = range(4)


class Run:
    def __init__(self, folder):
        self.users = users_folder(folder)
        self.marks = {it["name"]: it["at"] for it in diary.read(self.users / "marks.jsonl")}
        self.campaigns = sorted((it for path in self.users.glob("campaigns-*.jsonl") for it in diary.read(path)), key=lambda it: it["at"])
        self.metrics = [diary.read(path) for path in sorted(self.users.glob("metrics-*.jsonl"))]
        self.machines = {it.parent: json.loads(it.read_text()) for it in sorted(folder.glob("*/machine.json"))}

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


def clean(run: Run) -> None:
    for hunt, _ in hunts(run.users / "clean"):
        print(f"clean: {hunt['seeds_checked']} seeds and {hunt['guided_runs']} short runs in {hunt['cpu_seconds'] / 3600:.1f} core-hours"
              f" ({hunt['guided_cpu_seconds'] / 3600:.1f} guided); {hunt['seeds_failed']} failed")
        for it in hunt["findings"]:
            print(f"  {it['id']}{it['seeds']:7} {it['declared_as'] or it['label']}: {it['property']}, {it['symptom']}")

    def moment(count: int, owner: str, share: float) -> float:
        series = run.series(count, owner)
        return max(run.marks["clean"], next(at for at, it in series if it >= share * series[-1][1]))

    alone = moment(CPU, "clean-guided", 0.99) + SETTLING, min(moment(CHECKED, "clean-seeds", 0.97), run.marks.get("tapping", math.inf))
    stretches = {"clean": alone} | ({"tapped-over": (end - 30, end)} if (end := run.marks.get("tapped-over")) else {})
    for mark, stretch in stretches.items():
        cores = [it["cores"] for it in run.overview(mark)["workers"] if it["alive"]]
        seeds, busy = rate(run.series(CHECKED, "clean-seeds"), *stretch), rate(run.series(CPU, "clean"), *stretch)
        print(f"  {len(cores)} workers kept {busy:.1f} of {sum(cores)} cores busy:"
              f" {seeds:.1f} checked seeds a second, or {seeds * 86_400 / 1e6:.1f} million a day")


def flood(run):
    start, end = run.marks["flood"], run.marks["flood-over"]
    failed = run.series(FAILED, "flood")
    print(f"flood: {failed[-1][1]} failing seeds, at most {max(it[1] for it in rates(failed, start, end, 5)):.0f} a second;"
          f" {run.overview('flood-over')['leases_expired']} leases expired")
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
    refused = total('coordinator_requests_total.route="/v1/exchange",status="5..".') * (end - start)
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
    print("machines:", dict(collections.Counter(it["kind"] for it in run.machines.values())))
    if "clean-over" in run.marks:
        clean(run)
    if "flood-over" in run.marks:
        flood(run)
    for phase, start in run.marks.items():
        if f"{phase}-over" in run.marks:
            load(run, phase, start, run.marks[f"{phase}-over"])
