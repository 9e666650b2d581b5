#!/usr/bin/env python3
"""Where the time goes in a run of many-homes.sh. journal/where-the-time-goes.md explains each column.

`watch` runs on every machine, and notes what Linux and the nodes have counted. `table` reads the
machines' folders, and prints Markdown.
"""

import argparse
import json
import math
import os
import statistics
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

Line = dict[str, Any]

LOOK_EVERY_S = 2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# A round trip, and 2 MiB over the uplinks of 22 mixed homes, which have 24.2 Mbit/s on average.
READ_LIMIT_MS = 60 + 8 * 2**21 / (22 * 24.2e3)
# What UDP, cryptography, HTTP and parity take by themselves.
GATEWAY_LIMIT_S_PER_GIB = 4
# With more late packets than this, a phase measures the emulator.
VOID_PERCENT = 1
# Reads are also told apart by the percent of their gateway's machine that other tenants took, in steps of ten seconds.
QUIET_PERCENT, STEP_S = 15, 10
# What a host has to finish. Under steady uploads, some node is always fetching a spare copy.
WORK = ("joining", "repairing")
SHARES = ("computing", "sending", "emulator", "disk", "stolen", "waiting")


def lines(path: Path) -> list[Line]:
    """The whole lines of a file that may be missing, or still growing."""
    text = path.read_text() if path.exists() else ""
    return [json.loads(line) for line in text.split("\n")[:-1]]


def process_seconds(pid: int) -> dict[str, float]:
    """Its time in its own code, in the kernel, and in the queue for a core."""
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    queued = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            queued += int((thread / "schedstat").read_text().split()[1])
    return {"user": int(fields[11]) / TICKS_PER_S, "kernel": int(fields[12]) / TICKS_PER_S, "queued": queued / 1e9}


def machine_seconds(emulator: int) -> dict[str, float]:
    """The time of the cores that this process may use, divided into SHARES, and the machine's stalls."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row.split() for row in Path("/proc/stat").read_text().splitlines()]
    ticks = (sum(int(row[column]) for row in rows if row[0] in cores) for column in range(1, 9))
    user, nice, system, idle, disk, irq, softirq, stolen = (count / TICKS_PER_S for count in ticks)
    own = process_seconds(emulator)
    seconds = {
        "computing": user + nice - own["user"],
        "sending": system + irq + softirq - own["kernel"],
        "emulator": own["user"] + own["kernel"],
        "disk": disk,
        "stolen": stolen,
        "waiting": idle,
    }
    for what in ("cpu", "io"):
        with suppress(OSError):
            seconds[f"{what}_stall"] = int(Path(f"/proc/pressure/{what}").read_text().split()[4].split("=")[1]) / 1e6
    return seconds


def nodes_of(disks: Path) -> Counter[str]:
    """How many nodes run, and how many of them have which kind of work left."""
    counts: Counter[str] = Counter()
    for path in disks.glob("*/node/status.json"):
        # A node may be removed at any time.
        with suppress(OSError, ValueError):
            status = json.loads(path.read_text())
            if Path(f"/proc/{status['pid']}").exists():
                counts["running"] += 1
                counts["joining"] += status["standing"] not in ("Adult", "Elder")
                counts["fetching"] += status["custody"]["wanted"] > 0
                counts["repairing"] += status["custody"]["short"] > 0
                counts["resting"] += status["rest"] is not None
    return counts


def watch(out: Path, disks: Path, emulator: int, until: int) -> None:
    gateway, read = None, 0
    with (out / "machine.jsonl").open("w", buffering=1) as file:
        while time.time() < until + LOOK_EVERY_S:
            look: Line = {"at": time.time(), "machine": machine_seconds(emulator), "nodes": nodes_of(disks)}
            with suppress(FileNotFoundError), (out / "times.jsonl").open("rb") as times:
                times.seek(read)
                for line in times.read().split(b"\n")[:-1]:
                    gateway, read = json.loads(line).get("pid", gateway), read + len(line) + 1
            with suppress(OSError):
                if gateway:
                    program = os.readlink(f"/proc/{gateway}/exe")
                    look |= {"gateway": process_seconds(gateway), "pid": gateway, "program": program}
            print(json.dumps(look), file=file)
            time.sleep(LOOK_EVERY_S - time.time() % LOOK_EVERY_S)


@dataclass
class Phase:
    name: str
    start: float
    end: float


def rates(looks: Sequence[Line], key: str, start: float, end: float) -> dict[str, float]:
    """How fast each counter grew. Steps between two looks count by their overlap with the time."""
    sums: dict[str, float] = {}
    covered = 0.0
    for before, after in pairwise(looks):
        overlap = min(after["at"], end) - max(before["at"], start)
        is_one_process = key == "machine" or before.get("pid") == after.get("pid")
        if overlap > 0 and key in before and key in after and is_one_process:
            covered += overlap
            for name, count in after[key].items():
                growth = max(count - before[key].get(name, 0), 0)
                sums[name] = sums.get(name, 0) + growth * overlap / (after["at"] - before["at"])
    return {name: total / covered for name, total in sums.items()}


def rank(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan


def show(value: float, digits: int = 0) -> str:
    return "" if math.isnan(value) else "miss" if math.isinf(value) else f"{value:,.{digits}f}"


def ratio(part: float, whole: float) -> float:
    return part / whole if whole else math.nan


class Machine:
    def __init__(self, folder: Path) -> None:
        self.number = int(folder.name)
        self.is_gateway = (folder / "times.jsonl").exists()
        self.has_ended = (folder / "status").exists() and (folder / "status").read_text() == "0\n"
        self.looks, self.links = lines(folder / "machine.jsonl"), lines(folder / "links.jsonl")
        times = lines(folder / "times.jsonl")
        self.metrics = [line | {"at": line["at"] / 1000} for line in times if line["kind"] == "metrics"]
        self.all_requests = [line for line in times if line["kind"] != "metrics"]

    def program(self, phase: Phase) -> str:
        """What its gateway ran at the phase's end."""
        looks = (look for look in reversed(self.looks) if look["at"] < phase.end and "program" in look)
        return next((str(look["program"]) for look in looks), "")

    def requests(self, phase: Phase, *kinds: str) -> list[Line]:
        return [it for it in self.all_requests if it["kind"] in kinds and phase.start <= it["due"] / 1000 < phase.end]

    def quiet_reads(self, phase: Phase) -> list[Line]:
        """The reads of those steps in which little was stolen from this machine."""
        steps: dict[int, list[Line]] = {}
        for read in self.requests(phase, "read"):
            steps.setdefault((read["due"] / 1000 - phase.start) // STEP_S, []).append(read)
        starts = {step: phase.start + step * STEP_S for step in steps}
        stolen = {step: self.shares(at, at + STEP_S)[SHARES.index("stolen")] for step, at in starts.items()}
        return [read for step, reads in steps.items() if stolen[step] < QUIET_PERCENT for read in reads]

    def finished(self, phase: Phase) -> float:
        """Seconds from the phase's start until the work that came up in it was done, or NaN without any."""
        if self.is_gateway:
            ends = (it["due"] + it["ms"] for it in self.requests(phase, "read", "upload"))
            return max(ends, default=math.nan) / 1000 - phase.start
        done, is_busy = math.nan, False
        for look in (look for look in self.looks if look["at"] >= phase.start):
            if look["at"] >= phase.end and not is_busy:
                break
            was_busy, is_busy = is_busy, any(look["nodes"].get(work) for work in WORK)
            done = look["at"] - phase.start if was_busy else done
        return math.inf if is_busy else done

    def shares(self, start: float, end: float) -> list[float]:
        """SHARES in percent of the cores' time, and then the stalls in percent of the clock's."""
        used = rates(self.looks, "machine", start, end)
        cores = sum(used.get(share, 0) for share in SHARES)
        stalls = [100 * used.get(stall, math.nan) for stall in ("cpu_stall", "io_stall")]
        return [ratio(100 * used.get(share, 0), cores) for share in SHARES] + stalls

    def carried(self, phase: Phase) -> list[Line]:
        """A line covers the ten seconds before its time."""
        return [line for line in self.links if phase.start < line["time"] < phase.end + 10]

    def most_nodes(self, phase: Phase, state: str) -> int:
        looks = (look for look in self.looks if phase.start <= look["at"] < phase.end + LOOK_EVERY_S)
        return max((int(look["nodes"].get(state, 0)) for look in looks), default=0)


def percent_of_packets(which: str, machines: Sequence[Machine], phase: Phase) -> float:
    carried = [line for machine in machines for line in machine.carried(phase)]
    return ratio(100 * sum(it[which] for it in carried), sum(it["packets"] for it in carried))


def late(machines: Sequence[Machine], phase: Phase) -> str:
    percent = percent_of_packets("packets_delivered_late", machines, phase)
    return show(percent, 2) + (" **void**" if percent > VOID_PERCENT else "")


def spread(requests: Sequence[Line]) -> list[str]:
    """How many, how many missed, the typical time and the slowest 1%. A miss is slower than any answer."""
    times = [math.inf if it["miss"] else it["ms"] for it in requests]
    return [f"{len(times):,}", f"{times.count(math.inf):,}", show(rank(times, 50)), show(rank(times, 99))]


def request_row(gateways: Sequence[Machine], machines: Sequence[Machine], phase: Phase) -> list[str]:
    reads, uploads, crawl = (
        [it for gateway in gateways for it in gateway.requests(phase, kind)] for kind in ("read", "upload", "crawl")
    )
    used: dict[str, float] = {}
    for gateway in gateways:
        # Metrics come every ten seconds. Those that span a phase's edge would mix two loads.
        inside = [it["at"] for it in gateway.metrics if phase.start <= it["at"] < phase.end + 1] or [0]
        for looks, key in ((gateway.metrics, "figures"), (gateway.looks, "gateway")):
            for name, rate in rates(looks, key, inside[0], inside[-1]).items():
                used[name] = used.get(name, 0) + rate
    user, kernel, queued = (used.get(name, math.nan) for name in ("user", "kernel", "queued"))
    hits, misses, merges = (used.get(f"cache_{name}_total", 0) for name in ("hits", "misses", "merges"))
    return [
        *spread(reads),
        ", ".join(spread([it for gateway in gateways for it in gateway.quiet_reads(phase)])) if reads else "",
        show(ratio(100 * misses, hits + misses + merges)),
        ", ".join(show(cores, 2) for cores in (user, kernel, queued)) if used else "",
        show(ratio(user + kernel, used.get("fetched_bytes_total", 0) / 2**30), 1) if reads else "",
        ", ".join(spread(uploads)) if uploads else "",
        ", ".join(spread(crawl)[:2]) if crawl else "",
        late(machines, phase),
    ]


def machine_row(machines: Sequence[Machine], phase: Phase) -> list[str]:
    finished = {machine: done for machine in machines if not math.isnan(done := machine.finished(phase))}
    half, most, everyone = (rank(finished.values(), percent) for percent in (50, 90, 100))
    end = phase.start + most if math.isfinite(most) else phase.end
    shares = [machine.shares(phase.start, end) for machine in machines]
    why = ""
    if finished:
        last = max(finished, key=lambda machine: finished[machine])
        own = dict(zip(SHARES, last.shares(phase.start, phase.start + everyone), strict=False))
        why = f"{last.number}: {show(100 - own['waiting'])}% busy, {show(own['stolen'])}% stolen"
        if not last.is_gateway:
            why += "".join(f", {last.most_nodes(phase, it)} {it}" for it in ("running", *WORK, "fetching"))
    return [
        f"{len(finished)} of {len(machines)}",
        ", ".join("never" if math.isinf(it) else show(it, 1) for it in (half, most, everyone)) if finished else "",
        *(show(statistics.fmean(column)) for column in zip(*shares, strict=True)),
        show(percent_of_packets("packets_dropped_by_full_queues", machines, phase), 2),
        str(sum(machine.most_nodes(phase, "resting") for machine in machines)),
        why,
    ]


def print_table(title: str, heads: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    print(f"\n{title}\n")
    for row in (heads, ["---"] * len(heads), *rows):
        print("| " + " | ".join(row) + " |")


def table(results: Path, each: bool) -> None:
    folders = sorted((path.parent for path in results.glob("*/phases")), key=lambda folder: int(folder.name))
    if not folders:
        raise SystemExit(f"{results} has no machine's folder")
    machines, phases = [Machine(folder) for folder in folders], []
    start = end = int((folders[0] / "start").read_text())
    for text in (folders[0] / "phases").read_text().split():
        name, length = text.split("@")[0].split(":")
        phases.append(Phase(f"{end - start} s: {name}", end, end + int(length)))
        end += int(length)
    hosts, gateways = ([it for it in machines if it.is_gateway == wanted] for wanted in (False, True))
    print(f"{len(hosts)} hosts and {len(gateways)} gateways, for {end - start} s.")
    print(f"The limits: {READ_LIMIT_MS:.0f} ms for an uncached read, and {GATEWAY_LIMIT_S_PER_GIB} s for a GiB.")
    if unfinished := [it.number for it in machines if not it.has_ended]:
        print(f"**These machines have failed or not ended: {unfinished}.**")

    def readers(phase: Phase) -> list[tuple[str, list[Machine]]]:
        named: dict[str, list[Machine]] = {}
        for it in gateways:
            named.setdefault(f"{it.number}: " * each + Path(it.program(phase)).parent.name, []).append(it)
        return sorted(named.items())

    heads = ["phase", "gateways", "reads", "missed", "p50, ms", "p99, ms", "the same on quiet machines", "uncached, %"]
    heads += ["cores: computing, sending, queued", "s a GiB", "uploads, missed, p50, p99", "crawl, missed", "late, %"]
    rows = [
        [phase.name, name, *request_row(group, group if each else machines, phase)]
        for phase in phases
        for name, group in readers(phase)
        if phase.name.endswith("idle") or any(gateway.requests(phase, "read") for gateway in group)
    ]
    print_table("Requests", heads, rows)

    groups = {str(it.number): [it] for it in machines} if each else {"hosts": hosts, "gateways": gateways}
    heads = ["phase", "machines", "had work", "half, 90%, all finished, s", *(f"{share}, %" for share in SHARES)]
    heads += ["stalled for a core, %", "for the disk, %", "lost in homes' queues, %", "resting nodes", "the last"]
    rows = [[phase.name, name, *machine_row(it, phase)] for phase in phases for name, it in groups.items() if it]
    print_table("Machines", heads, rows)

    misses = Counter((it["kind"], it["miss"]) for gateway in gateways for it in gateway.all_requests if it["miss"])
    print_table("Misses", ["of", "why", "count"], [[*what, f"{count:,}"] for what, count in misses.most_common(12)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    watching, printing = commands.add_parser("watch"), commands.add_parser("table")
    watching.add_argument("out", type=Path, help="this machine's folder of results")
    watching.add_argument("disks", type=Path, help="the folder of its nodes' disks")
    watching.add_argument("--emulator", type=int, required=True, help="the process id of `lab overlay`")
    watching.add_argument("--until", type=int, required=True, help="a Unix time")
    printing.add_argument("results", type=Path, help="the folder with each machine's folder")
    printing.add_argument("--each", action="store_true", help="give each machine a row of its own")
    args = parser.parse_args()
    if args.command == "watch":
        watch(args.out, args.disks, args.emulator, args.until)
    else:
        table(args.results, args.each)


if __name__ == "__main__":
    main()
