"""How the wait for a first finding falls with the number of cores."""

import random
import statistics
from argparse import Namespace
from collections.abc import Callable
from typing import Any

import diary

Trial = dict[str, Any]
# For each bug, its trials at one size.
Trials = list[list[Trial]]
RESAMPLES = 2000


def per_find(trials: list[Trial], amount: Callable[[Trial], float]) -> float:
    """Trials that were cut off count too. A bug that was never found counts as half a find."""
    return sum(map(amount, trials)) / max(0.5, sum(it["found"] for it in trials))


def overall(bugs: Trials, amount: Callable[[Trial], float]) -> float:
    return statistics.geometric_mean(per_find(it, amount) or 1e-9 for it in bugs)


def held(trial: Trial) -> float:
    return trial["wait_seconds"] * trial["cores"]


def share_of_linear(base: Trials, bugs: Trials) -> float:
    return overall(base, held) / overall(bugs, held)


def interval(base: Trials, bugs: Trials) -> str:
    """One bug's waits differ tenfold, so a share means little without this."""
    draws = random.Random(0)

    def resample(trials: Trials) -> Trials:
        return [draws.choices(it, k=len(it)) for it in trials]

    low, *_, high = statistics.quantiles((share_of_linear(resample(base), resample(bugs)) for _ in range(RESAMPLES)), n=20)
    return f"{low:.0%} to {high:.0%}"


def waits(args: Namespace) -> None:
    """Tabulate the trials. The base is the smallest size"""
    rows, deliveries = ([it for path in args.run.glob(f"*/{name}.jsonl") for it in diary.read(path)] for name in ["trials", "deliveries"])
    columns = sorted({(it["size"], it["label"]) for it in rows})

    def select(lines: list[Trial], column: tuple[int, str], bug: str | None = None) -> list[Trial]:
        return [it for it in lines if (it["size"], it["label"]) == column and bug in (None, it["bug"])]

    names = sorted(bug for bug in {it["bug"] for it in rows} if all(select(rows, it, bug) for it in columns))
    bugs = {column: [select(rows, column, bug) for bug in names] for column in columns}

    def line(title: str, cell: Callable[[tuple[int, str]], str]) -> None:
        print("|", " | ".join([title, *map(cell, columns)]), "|")

    def spread(values: list[float]) -> str:
        return f"{statistics.median(values):.1f}, {max(values):.1f}" if values else ""

    def wait(trial: Trial) -> float:
        return trial["wait_seconds"]

    line("Seconds to the first finding (finds/trials)", lambda it: f"{it[0]} cores, {it[1]}")
    line("---", lambda _: "--:")
    for place, name in enumerate(names):
        line(f"`{name}`", lambda it: f"{per_find(own := bugs[it][place], wait):.1f} ({sum(it['found'] for it in own)}/{len(own)})")
    line("Geometric mean", lambda it: f"{overall(bugs[it], wait):.1f}")
    line("Share of linear", lambda it: f"{share_of_linear(bugs[columns[0]], bugs[it]):.0%}")
    line("Its 90% interval", lambda it: "" if it == columns[0] else interval(bugs[columns[0]], bugs[it]))
    line("Thousands of short runs reported by then", lambda it: f"{overall(bugs[it], lambda trial: trial['guided_runs']) / 1000:.0f}")
    line("Before: until all workers have run a new build; median, most", lambda it: spread([row["seconds"] for row in select(deliveries, it)]))
    for step, title in [("first_leases", "lease"), ("first_guided_runs", "report of short runs"), ("first_seeds_checked", "checked seed")]:
        line(f"Within: until the first {title}", lambda it: spread([row[step] for row in select(rows, it) if step in row]))
