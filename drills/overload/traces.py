"""Figures of a recovery that a drill's report lacks, from its logs and its record."""

import csv
import gzip
import json
import re
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

Points = dict[str, list[tuple[float, float]]]
"""For each process, its times and the values of a counter then."""

LATE_SHARE = 0.1


def rate(points: Points, start: float, end: float) -> float:
    """The sum over all processes. A restart's step back counts as nothing."""
    steps = [(a, b) for series in points.values() for a, b in pairwise(series) if b[0] > a[0] and b[1] >= a[1]]
    parts = ((b[1] - a[1]) * max(0, min(b[0], end) - max(a[0], start)) / (b[0] - a[0]) for a, b in steps)
    return sum(parts) / (end - start)


def owners_moved(folder: Path) -> int:
    logs = "".join(path.read_text() for path in (folder / "logs").glob("coordinator-*.log"))
    return sum(map(int, dict(re.findall(r"version=(\d+) owners=(\d+)", logs)).values()))


def old_cost(folder: Path, drained_s: float) -> float | None:
    """In live readings: the gateways' processor time beyond calm's, over what they accepted beyond calm's.

    It leaves out the first 3 s and the last second of the drain. None if that leaves under 2 s.
    """
    run = json.loads((folder / "record/run.json").read_text())
    zero = run["hosts"][run["host"]]["zero_us"]
    times = [(at - zero) / 1e6 for fault in run["faults"] for at in (fault["at_us"], fault["until_us"]) if at]
    if not times or min(times) < 3:
        return None
    calm, drain = (1, min(times) - 1), (max(times) + 3, min(max(times) + drained_s - 1, run["duration_s"]))
    if drain[1] - drain[0] < 2:
        return None
    seconds: Points = defaultdict(list)
    readings: Points = defaultdict(list)
    for row in csv.DictReader((folder / "logs/usage.csv").read_text().splitlines()):
        if row["node"].startswith("gateway"):
            seconds[row["node"]].append((float(row["t_s"]), float(row["cpu_s"])))
    for line in map(json.loads, (folder / "logs/gateways.jsonl").read_text().splitlines()):
        readings[line["node"]].append((line["t_s"], line["counters"].get("gateway_readings_accepted", 0)))
    more_time, more_readings = (rate(it, *drain) / rate(it, *calm) - 1 for it in (seconds, readings))
    return more_time / more_readings if more_readings > 0.05 else None


def backlog_taken_s(folder: Path) -> float:
    """From the last fault until old readings are under 1% of those that the gateways take, to within two seconds.

    The judge's drain also counts a reading that its link has lost twice, and a large fleet nearly always has one.
    """
    run = json.loads((folder / "record/run.json").read_text())
    zero = run["hosts"][run["host"]]["zero_us"]
    over = max(((it["until_us"] or it["at_us"]) - zero) / 1e6 for it in run["faults"])
    counts: dict[str, Points] = {name: defaultdict(list) for name in ("backlog", "readings")}
    for line in map(json.loads, (folder / "logs/gateways.jsonl").read_text().splitlines()):
        for name, points in counts.items():
            points[line["node"]].append((line["t_s"], line["counters"].get(f"gateway_{name}_accepted", 0)))
    halves = (over + it / 2 for it in range(int(2 * (run["duration_s"] - over))))
    busy = (at for at in halves if 100 * rate(counts["backlog"], at, at + 0.5) > rate(counts["readings"], at, at + 0.5))
    return float(max((at + 0.5 for at in busy), default=over) - over)


def late_feeders(folder: Path) -> int:
    """Those with a window in which a tenth of the readings were acked late or never. The last second is left out."""
    run = json.loads((folder / "record/run.json").read_text())
    zero, late = run["hosts"][run["host"]]["zero_us"], set()
    for path in (folder / "record/devices").glob("*/windows.csv.gz"):
        with gzip.open(path, "rt", newline="") as file:
            for row in csv.DictReader(file):
                is_late = int(row["acked_late"] or 0) + int(row["held"]) > LATE_SHARE * int(row["sampled"])
                if is_late and 0 < (int(row["start_us"]) - zero) / 1e6 < run["duration_s"] - 1:
                    late.add(row["feeder"])
    return len(late)
