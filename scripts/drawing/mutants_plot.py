"""Plots the outcomes that scripts/mutants printed."""

from .common import AMBER, BLUE, figure, save, tables


def draw(text, path):
    rows = next((rows for header, rows in tables(text) if header == ["Outcome", "Mutants"]), None)
    if not rows:
        return None
    picture, axes = figure(0.7 + 0.3 * len(rows))
    colours = [BLUE if outcome.startswith("caught") else AMBER for outcome, _ in rows]
    bars = axes.barh([outcome for outcome, _ in rows], [int(count) for _, count in rows], color=colours)
    axes.bar_label(bars, padding=3)
    axes.invert_yaxis()
    axes.set(xlabel="mutants")
    save(picture, path)
    return text
