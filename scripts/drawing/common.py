"""What the plots of scripts/measure share."""

import matplotlib.pyplot as pyplot

DARK, GREY, AMBER, BLUE, RULE = "#1b222c", "#9aa7b8", "#f5a623", "#1660d6", "#dfe3e8"

pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9, "axes.axisbelow": True})


def figure(height, panels=1):
    return pyplot.subplots(1, panels, figsize=(8, height), layout="constrained")


def save(figure, path):
    figure.savefig(path, metadata={"Date": None})


def tables(text):
    """Each table in some Markdown, as its header and its rows."""
    found, table = [], []
    for line in [*text.splitlines(), ""]:
        if line.startswith("|"):
            table.append([cell.strip() for cell in line.strip("|").split("|")])
        elif table:
            found.append((table[0], table[2:]))
            table = []
    return found
