#!/usr/bin/env python3
"""Draws the documents' plots from the data beside this file. It needs matplotlib.

    docs/plots/draw.py [NAME...]

Each function marked @plot makes the SVG of its name.
"""

import csv
import json
import sys
from pathlib import Path
from statistics import median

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


def sim_tally(nodes):
    """The output of `sim scale`, by names without the numbers of their steps."""
    lines = (HERE / f"sim-scale-{nodes}.txt").read_text().splitlines()
    pairs = (line.split(maxsplit=1) for line in lines)
    return {name.lstrip("0123456789 "): int(count) for count, name in pairs}


@plot
def sim_scale():
    figure, (reads, idle) = plt.subplots(1, 2, figsize=(8, 2.6))
    phases, full = ["calm", "churn", "zone lost", "storm"], sim_tally(25000)
    for shift, part, colour in [(-0.2, "99%", BLUE), (0.2, "99.9%", ORANGE)]:
        times = [full[f"{phase}: reads: {part}, ms"] for phase in phases]
        reads.bar([at + shift for at in range(len(phases))], times, 0.4, color=colour, label=part)
    reads.axhline(1.25 * full["calm: reads: 99%, ms"], color=GREY, linestyle=":", label="aim")
    reads.set_xticks(range(len(phases)), phases)
    reads.set(title="Reads among 25,000 simulated nodes", ylabel="ms")
    sizes = [100, 1000, 5000, 25000]
    for name, colour in [("an adult: peers", BLUE), ("an elder: peers", GREEN), ("an elder: peers, at most", ORANGE)]:
        idle.plot(sizes, [sim_tally(size)[f"idle: {name}"] for size in sizes], "o-", color=colour, label=name)
    idle.set(title="Idle nodes, just after growth", xlabel="nodes", xscale="log", ylim=0)
    idle.set_xticks(sizes, [f"{size:,}" for size in sizes])
    reads.legend(), idle.legend()
    return figure


def fleet_run(name, title):
    """A run of `lab fleet`: each line is a phase, or ten seconds without a name."""
    rows = json_lines(f"{name}.jsonl")
    steps = [row for row in rows if not row["name"]]
    minutes = [(step["from_s"] + 5) / 60 for step in steps]
    figure, (size, reads, cpu) = plt.subplots(3, figsize=(8, 4.6), sharex=True)
    size.plot(minutes, [step["adults"] for step in steps], color=BLUE)
    size.set(title=title, ylabel="adults", ylim=0)
    for part, colour in [("p99", BLUE), ("p50", GREEN)]:
        reads.plot(minutes, [step[part] for step in steps], color=colour, label=part)
    missed = [(at, step["p50"]) for at, step in zip(minutes, steps) if step["misses"]]
    if missed:
        reads.plot(*zip(*missed), "x", color=RED, label="with misses")
    reads.set(ylabel="ms for a read", yscale="log")
    reads.legend(loc="upper left")
    cpu.plot(minutes, [step["busy"] for step in steps], color=BLUE)
    cpu.set(xlabel="minutes", ylabel="% of the hosts' CPU", ylim=(0, 135), yticks=[0, 50, 100])
    for row in rows:
        kind = row["name"].split("=")[0]
        if kind in ("fill", "churn", "storm", "loss", "cut", "cold", "stale"):
            start, end = row["from_s"] / 60, (row["from_s"] + row["seconds"]) / 60
            cpu.text((start + end) / 2, 104, kind, ha="center", rotation=90 if end - start < 2 else 0, size=7)
            for axes in (size, reads, cpu):
                axes.axvspan(start, end, color=GREY, alpha=0.2, ec="white")
    return figure


@plot
def full_size():
    figure = fleet_run("full-size", "25,000 processes with the default parameters")
    reads = figure.axes[1]
    steps = [row for row in json_lines("full-size.jsonl") if not row["name"]]
    minutes = [(step["from_s"] + 5) / 60 for step in steps]
    reads.plot(minutes, [step["first_p99"] for step in steps], color=ORANGE, label="p99 of first reads", zorder=1)
    reads.legend(loc="upper left")
    return figure


@plot
def one_machine():
    return fleet_run("one-machine", "Small sections on one machine")


@plot
def many_machines():
    return fleet_run("many-machines", "Sections of about 23 in five sites")


@plot
def home_links():
    figure, (tails, storm) = plt.subplots(1, 2, figsize=(8, 2.8))
    runs = {(run["figure"], run["version"]): run for run in json_lines("home-links.jsonl")}
    for version, colour in [("0e7aeed", BLUE), ("3f693fa, beside it", GREEN), ("v0.1.0", GREY)]:
        for name, style in [("calm", "-"), ("faults", "--")]:
            times = sorted(runs[name, version]["ms"], reverse=True)
            shares = [100 * (rank + 1) / len(times) for rank in range(len(times))]
            tails.plot(times, shares, style, color=colour, label=version if name == "calm" else None)
    tails.set(title="Reads that took longer: calm, and with faults (dashed)", xlabel="ms", xscale="log", xlim=(150, 12000), yscale="log")
    tails.set_xticks([200, 500, 1000, 2000, 5000], ["200", "500", "1,000", "2,000", "5,000"])
    tails.set_yticks([0.1, 1, 10, 100], ["0.1%", "1%", "10%", "100%"])
    tails.minorticks_off(), tails.legend(loc="upper right")
    run, starts = runs["storm", "0e7aeed"], range(0, 315, 15)
    spans = [sorted(ms for due, ms in zip(run["due_s"], run["ms"]) if 0 <= due - start < 15) for start in starts]
    middles = [start + 7.5 for start in starts]
    storm.plot(middles, [span[-1] for span in spans], color=BLUE, label="slowest read")
    storm.plot(middles, [span[len(span) // 2] for span in spans], ":", color=BLUE, label="median")
    storm.set(title="Half of the nodes replaced in five minutes", xlabel="s", ylabel="ms", ylim=(0, 1600))
    missing = storm.twinx()
    missing.fill_between(*zip(*[(time, short) for time, short, _ in run["repair"]]), color=ORANGE, alpha=0.25, linewidth=0)
    missing.set_ylabel("chunks short of five holders", color=ORANGE), missing.set_ylim(0)
    storm.legend(loc="upper right")
    return figure


def loopback(name, colours, panels):
    """For each store, a bar at the median of its runs of `lab loopback` and a dot for each run."""
    rows = list(csv.DictReader((HERE / f"{name}.csv").read_text().splitlines()))
    figure, grid = plt.subplots(2, 3, figsize=(8, 2 + 0.4 * len(colours)), sharey=True)
    for axes, (title, part, column) in zip(grid.flat, panels):
        for at, (store, colour) in enumerate(colours.items()):
            runs = [float(row[column]) for row in rows if (row["store"], row["part"]) == (store, part)]
            axes.barh(-at, median(runs), color=colour)
            axes.plot(runs, [-at] * len(runs), ".", color="black", markersize=3)
        axes.set_title(title)
        axes.set_yticks([-at for at in range(len(colours))], colours)
    return figure


LOOPBACK_READS = [
    ("One reader: p99, ms", "one", "p99_ms"),
    ("32 readers: MB/s", "many", "mb_s"),
    ("32 readers: CPU s for each GiB", "many", "cpu_s_per_gib"),
    ("Writes, one node frozen: p99, ms", "writes_one_frozen", "p99_ms"),
]


@plot
def loopback_versions():
    writes = [("Ingest of 200 MB/s: MB/s taken", "ingest", "mb_s"), ("Small files a second", "files", "files_a_second")]
    return loopback("loopback-versions", {"0e7aeed": BLUE, "v0.1.0": GREY}, LOOPBACK_READS + writes)


@plot
def loopback_rivals():
    writes = [("Ingest in memory: MB/s", "ingest", "mb_s"), ("Ingest on disk: MB/s", "ingest_on_disk", "mb_s")]
    return loopback("loopback-rivals", {"Sectionstore": BLUE, "Garage": ORANGE, "Kubo": GREEN}, LOOPBACK_READS + writes)


if __name__ == "__main__":
    for name in sys.argv[1:] or PLOTS:
        PLOTS[name]().savefig(HERE / f"{name}.svg", metadata={"Date": None, "Creator": None})
