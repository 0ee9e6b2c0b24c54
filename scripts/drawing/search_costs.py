"""Turns the recorded rows of docs/measured/search-cost.tsv into a table and a plot."""

import csv
import math

from .common import AMBER, BLUE, DARK, GREY, RULE, figure, save

WAYS = {"baseline": DARK, "blind": GREY, "unguided": AMBER, "guided": BLUE}
# A bug is rare if fewer of the baseline's seeds fail than this.
RARE = 1 / 10_000


class Cost:
    """All CPU time over all finds, misses included, at the commit that was measured last. With no
    find, it is a lower bound."""

    def __init__(self, rows):
        self.way, self.commit = rows[-1]["way"], rows[-1]["commit"]
        rows = [row for row in rows if row["commit"] == self.commit]
        self.trials = [(float(row["cpu_seconds"]), int(row["finds"])) for row in rows]
        self.finds = sum(finds for _, finds in self.trials)
        self.seeds = sum(int(row["seeds"]) for row in rows)
        self.cpu = sum(cpu for cpu, _ in self.trials)
        self.each = max(self.cpu / max(self.finds, 1), 0.1)
        if self.way == "baseline":
            self.trials = [(self.cpu, self.finds)]

    def __str__(self):
        tries = self.seeds if self.way == "baseline" else len(self.trials)
        return f"{'' if self.finds else '> '}{rounded(self.each)} ({self.finds}/{tries:,})"


def rounded(number):
    return f"{float(f'{number:.2g}'):,.{0 if number >= 9.95 else 1}f}"


def gain(other, guided):
    if not other or not guided:
        return ""
    return f"{'' if other.finds else '> '}{rounded(other.each / guided.each)}" if guided.finds else "a miss"


def table(costs):
    lines = [
        "Core-seconds a find, with the finds and the trials, or for the baseline its seeds, in brackets.",
        "A gain is that way's cost over guided search's.\n",
        "| Bug | Baseline | Blind | Unguided | Guided | Gain over the baseline | Over blind | Over unguided |",
        "|---|--:|--:|--:|--:|--:|--:|--:|",
    ]
    for bug, ways in costs.items():
        gains = [gain(ways.get(way), ways.get("guided")) for way in WAYS if way != "guided"]
        lines.append(f"| {' | '.join([f'`{bug}`', *(str(ways.get(way, '')) for way in WAYS), *gains])} |")
    return "\n".join([*lines, "", *summary(costs), "", *commits(costs)])


def summary(costs):
    pairs = [(ways["baseline"], ways["guided"]) for ways in costs.values() if {"baseline", "guided"} <= set(ways)]
    gains = [then.each / now.each if now.finds else None for then, now in pairs if then.finds < then.seeds * RARE]
    mean = lambda ratios: rounded(math.exp(sum(map(math.log, ratios)) / len(ratios)))
    if found := list(filter(None, gains)):
        yield f"Of {len(gains)} bugs rarer than 1 in {1 / RARE:,.0f}, guided search found {len(found)}."
        yield f"The geometric mean of the gain on those is {mean(found)}."
        if None in gains:
            yield f"Counting each miss as no gain at all, it is {mean([it or 1 for it in gains])}."


def commits(costs):
    measured = {}
    for bug, ways in costs.items():
        for cost in ways.values():
            measured.setdefault((cost.way, cost.commit), {})[bug] = cost
    yield "| Way | Measured at | Bugs | CPU a seed, ms |\n|---|---|---|--:|"
    for (way, commit), bugs in sorted(measured.items()):
        group = bugs.values()
        is_largest = all(len(others) < len(bugs) for key, others in measured.items() if key[0] == way and key[1] != commit)
        names = f"{len(bugs)}, not named here" if is_largest else ", ".join(f"`{bug}`" for bug in bugs)
        seeds = sum(cost.seeds for cost in group) if way in ("baseline", "blind") else 0
        each = f"{1000 * sum(cost.cpu for cost in group) / seeds:.0f}" if seeds else ""
        yield f"| {way} | `{commit}` | {names} | {each} |"


def plot(costs, path):
    picture, axes = figure(1.2 + 0.36 * len(costs))
    for lane, (way, colour) in enumerate(WAYS.items()):
        axes.plot([], [], "o", color=colour, label=way)
        for row, ways in enumerate(costs.values()):
            for cpu, finds in ways[way].trials if way in ways else []:
                look = {"marker": "o"} if finds else {"marker": ">", "markerfacecolor": "none"}
                axes.plot(max(cpu, 0.1) / max(finds, 1), row + (lane - 1.5) / 5, color=colour, markersize=4.5, **look)
    axes.plot([], [], ">", color="#5d6877", markerfacecolor="none", label="not found by then")
    for row in range(0, len(costs), 2):
        axes.axhspan(row - 0.5, row + 0.5, color="#f5f6f8", zorder=0)
    axes.set(xscale="log", xlabel="core-seconds to find, trial by trial", ylim=(len(costs) - 0.5, -0.5))
    axes.set_yticks(range(len(costs)), list(costs))
    axes.grid(axis="x", color=RULE)
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=len(WAYS) + 1, frameon=False)
    save(picture, path)


def draw(text, path):
    rows = {}
    for row in csv.DictReader(text.splitlines(), delimiter="\t"):
        rows.setdefault(row["bug"], {}).setdefault(row["way"], []).append(row)
    costs = {bug: {way: Cost(its) for way, its in ways.items()} for bug, ways in sorted(rows.items())}
    dearest = lambda item: [-item[1][way].each if way in item[1] else 0 for way in ["baseline", "blind", "guided"]]
    costs = dict(sorted(costs.items(), key=dearest))
    plot(costs, path)
    return table(costs)
