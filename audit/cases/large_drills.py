"""Bugs that have shown only in drills at full size."""

import csv
import gzip
import json
import re
import subprocess
import sys
from pathlib import Path

from harness import Json

from .case import CASES, ROOT, Case, NoVerdict, Stage, Wrong
from .drills import drill, late, overloaded, reverted, unacked


def heatwave(report: Json, out: Path) -> Wrong | None:
    return unacked(report, out) or overloaded(report, out)


def long_on_one_copy(report: Json, _out: Path) -> Wrong | None:
    seconds = float(report["one_copy_s"])
    return Wrong(f"readings were on one copy for {seconds} s", seconds) if seconds > 11 else None


def step_of_seconds(report: Json, _out: Path) -> Wrong | None:
    seconds = max(float(edge["p99_ms"]) for edge in report["edges"]) / 1000
    return Wrong(f"a step took {seconds:.1f} s", seconds) if seconds > 1 else None


def on_busy_gateways(stage: Stage, name: str) -> Json:
    """The report of one of drills/overload."""
    folder = ROOT / "drills/overload"
    subprocess.run([sys.executable, folder / "play", stage.binary, stage.folder, folder / f"{name}.toml"])
    if not (path := stage.folder / name / "report.json").exists() or (report := json.loads(path.read_text()))["void"]:
        raise NoVerdict("the drill was void, or was not played to its end")
    return dict(report)


def slow_drain(stage: Stage) -> Wrong | None:
    """At a load of 0.7, the backlog of a pause of 10 s must drain in about three times that."""
    report = on_busy_gateways(stage, "pause")
    if not report["safe"]:
        return Wrong(f"the drill is not safe: {report['violations']}", float("inf"))
    seconds = float(report["backlog_drain_s"])
    return Wrong(f"the backlog took {seconds} s to drain", seconds) if seconds > 32 else None


def marked_for_long(stage: Stage) -> Wrong | None:
    """No answer may be stale over 3 s after a busy gateway's death. Its size is the seconds until the last that is."""
    if not (report := on_busy_gateways(stage, "loss"))["safe"]:
        return Wrong(f"the drill is not safe: {report['violations']}", float("inf"))
    found = re.search("needlessly stale answers.*", (stage.folder / "loss.log").read_text())
    if not found:
        return None
    record = stage.folder / "loss/record"
    run = json.loads((record / "run.json").read_text())
    with gzip.open(record / "published.csv.gz", "rt") as file:
        last_us = max(int(row["at_us"]) for row in csv.DictReader(file) if row["stale"] == "true")
    seconds = (last_us - run["faults"][0]["at_us"]) / 1e6
    return Wrong(f"{found[0]}; the last came {seconds:.1f} s after the death", seconds)


def on_narrow_links(name: str) -> Case:
    """One of drills/narrow, in which no device may revert and no step be late."""

    def play(stage: Stage) -> Wrong | None:
        folder, out = ROOT / "drills/narrow", stage.folder / "drill"
        subprocess.run([sys.executable, folder / "play", stage.binary, out, folder / f"{name}.toml"])
        if not (path := out / "report.json").exists():
            raise NoVerdict("the drill was not played to its end")
        if not (report := json.loads(path.read_text()))["safe"]:
            return Wrong(f"the drill is not safe: {report['violations']}", float("inf"))
        return late(report, out) or reverted(report, out)

    return Case("full-relay-links", f"narrow-{name}", play, cores=8)


CASES += [
    on_narrow_links("acks-late"),
    on_narrow_links("blackout"),
    Case("worst-day-collapses", "pause-at-70-percent", slow_drain, cores=10),
    Case("marks-wait-for-refill", "marks-wait-for-refill", marked_for_long, cores=10),
    drill("heatwave-fails-now-and-then", "drills/heatwave.toml", heatwave, cores=24),
    drill("split-leaves-readings-unacked", "drills/site-split.toml", unacked, cores=30),
    drill("storm-long-on-one-copy", "audit/cases/drills/storm-small-and-late.toml", long_on_one_copy, cores=1),
    drill("storm-long-on-one-copy", "drills/storm.toml", long_on_one_copy, cores=30),
    drill("direct-step-takes-seconds", "drills/direct-large.toml", step_of_seconds, cores=30),
    drill(
        "returned-uplink-reverts-devices", "audit/cases/drills/returned-uplink-reverts-devices.toml", reverted, cores=6
    ),
]
