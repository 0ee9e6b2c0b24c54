"""Keeps each run's speed in docs/scale.tsv, and draws docs/scale.svg. It needs python3-matplotlib."""

import csv

from kit import ROOT

TABLE, PICTURE = ROOT / "docs/scale.tsv", ROOT / "docs/scale.svg"
BLUE, GREY, ORANGE = "#1660d6", "#9aa7b8", "#f5a623"


def keep(name, speeds):
    rows = list(csv.DictReader(TABLE.read_text().splitlines(), delimiter="\t")) if TABLE.exists() else []
    rows = [it for it in rows if it["run"] != name] + [{"run": name} | {k: round(v, 1) for k, v in speeds.items()}]
    with open(TABLE, "w") as file:
        writer = csv.DictWriter(file, ["run", *speeds], delimiter="\t", lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
    return {column: [float(it[column]) for it in rows] for column in speeds}


def draw(name, speeds, timeline, marks):
    """Every run's speed on the left, and this run's course on the right."""
    import matplotlib.pyplot as pyplot

    runs = keep(name, speeds)
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9})
    figure, (sizes, course) = pyplot.subplots(1, 2, figsize=(10, 3.8), layout="constrained", width_ratios=[2, 3])
    sizes.plot(runs["workers"], runs["alone"], "o", color=GREY, markersize=10, fillstyle="none",
               label="the same machines, each alone")
    sizes.plot(runs["workers"], runs["farm"], "o", color=BLUE, markersize=5, label="recorded by the farm")
    for workers, alone, farm in zip(runs["workers"], runs["alone"], runs["farm"]):
        sizes.annotate(f"{workers:,.0f}: {farm / alone:.0%}", (workers, farm), (9, -9), textcoords="offset points")
    each, ends = speeds["alone"] / speeds["workers"], [10, 5000]
    sizes.plot(ends, [each * it for it in ends], ":", color=GREY, label="linear", zorder=0)
    sizes.set(xscale="log", yscale="log", xlim=ends, xlabel="one-core workers", ylabel="checked seeds a second")
    for axis in [sizes.xaxis, sizes.yaxis]:
        axis.set_major_formatter("{x:,.0f}")

    def minutes(at):
        return (at - marks["clean"]) / 60

    for (label, series), colour in zip(timeline.items(), [BLUE, ORANGE]):
        course.plot([minutes(at) for at, _ in series[::2]], [it for _, it in series[::2]], color=colour,
                    linewidth=1, label=label)
    for phase in ["clean", "rollout", "flood"]:
        course.axvline(minutes(marks[phase]), color=GREY, linewidth=0.8)
        course.annotate(phase, (minutes(marks[phase]), 1), (3, -11), ("data", "axes fraction"), "offset points")
    course.margins(y=0.12)
    course.set(ylim=0, xlabel=f"minutes, with {speeds['workers']:,} workers", ylabel="seeds recorded a second")
    course.yaxis.set_major_formatter("{x:,.0f}")
    for axes, corner in [(sizes, "upper left"), (course, (0.08, 0.15))]:
        axes.grid(color="#dfe3e8")
        axes.legend(loc=corner)
    figure.savefig(PICTURE, metadata={"Date": None})
