"""Plots what scripts/speed printed, each round a dot, against the limits that were set."""

import re

from .common import AMBER, BLUE, RULE, figure, save, tables


def rebuilds(text):
    return [float(it) for it in re.findall(r"first checked seed: ([0-9.]+) s", text)]


def draw(text, path):
    rows = [(header, row) for header, rows in tables(text) if "Floors" in header for row in rows]
    if not rows:
        return None
    floors, shares = {}, {}
    for header, row in rows:
        cells = [cell for name, cell in zip(header, row) if name == "Floors"]
        for busy, cell in zip(["one core busy", "all busy"], cells):
            floors.setdefault(f"{row[0]}\n{busy}", []).append(float(cell))
        shares.setdefault(row[0], []).append(float(row[header.index("Share")].rstrip("%")))

    panels = [
        ("A checked seed, in floors", floors, {6: "at most", 4: "goal"}),
        ("Rate against independent hunts, %", shares, {90: "at least"}),
        ("From an edit to a seed, s", {"": rebuilds(text)}, {20: "at most"}),
    ]
    picture, all_axes = figure(2.8, len(panels))
    for axes, (title, lanes, limits) in zip(all_axes, panels):
        for lane, values in enumerate(lanes.values()):
            axes.plot(values, [lane] * len(values), "o", color=BLUE, alpha=0.6)
        for (limit, name), height in zip(limits.items(), [0.02, 0.9]):
            axes.axvline(limit, color=AMBER)
            axes.text(limit, height, f"{name} ", ha="right", rotation=90, va="center" if height > 0.5 else "bottom",
                      transform=axes.get_xaxis_transform())
        axes.set(xlabel=title, xlim=(0, axes.get_xlim()[1] * 1.1), ylim=(len(lanes) - 0.5, -0.5))
        axes.set_yticks(range(len(lanes)), list(lanes))
        axes.grid(axis="x", color=RULE)
    save(picture, path)
    return text
