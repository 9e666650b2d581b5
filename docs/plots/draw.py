#!/usr/bin/env python3
"""Draws the documents' plots from the data beside this file. It needs matplotlib.

    docs/plots/draw.py [NAME...]

Each function marked @plot makes the SVG of its name.
"""

import json
import sys
from pathlib import Path

import matplotlib

matplotlib.use("svg")
import matplotlib.pyplot as plt

HERE = Path(__file__).parent
PLOTS = {}
# Told apart by colour-blind readers too. What we have now is always blue.
BLUE, GREY, ORANGE, GREEN, RED = "#0072b2", "#999999", "#e69f00", "#009e73", "#d55e00"

# Text stays text, which keeps the files small, and the same data gives the same file.
plt.rcParams.update({
    "svg.fonttype": "none",
    "svg.hashsalt": "",
    "font.size": 9,
    "axes.titlesize": 9,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "legend.frameon": False,
    "figure.constrained_layout.use": True,
})


def plot(draw):
    """Registers a function that returns a figure."""
    PLOTS[draw.__name__.replace("_", "-")] = draw
    return draw


def json_lines(name):
    return [json.loads(line) for line in (HERE / name).read_text().splitlines()]


if __name__ == "__main__":
    for name in sys.argv[1:] or PLOTS:
        PLOTS[name]().savefig(HERE / f"{name}.svg", metadata={"Date": None, "Creator": None})
