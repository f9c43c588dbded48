"""The cases that are drills, each with the part of its verdict that shows the bug."""

import csv
import gzip
import json
import os
import re
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from testbed import Json

from .case import ROOT, Case, NoVerdict

Sign = Callable[[Json, Path], str | None]
"""Takes a drill's report and its folder."""


def drill(issue: str, scenario: str, sign: Sign, cores: int | None = None) -> Case:
    """With `cores`, it runs alone on so many."""

    def play(binary: Path, folder: Path) -> str | None:
        if cores:
            if len(present := sorted(os.sched_getaffinity(0))) < cores:
                raise NoVerdict(f"it needs {cores} cores")
            os.sched_setaffinity(0, present[:cores])
        out = folder / "drill"
        done = subprocess.run([binary, "drill", ROOT / scenario, "--out", out], capture_output=True, text=True)
        if done.returncode == 2:
            raise RuntimeError(done.stderr)
        if not (out / "report.json").exists():
            raise NoVerdict(f"the drill was not played to its end: {done.stderr[-300:]}")
        return sign(json.loads((out / "report.json").read_text()), out)

    return Case(issue, scenario, play, alone=bool(cores))


def breaks(promise: str) -> Sign:
    """One of audit/check's."""

    def sign(_report: Json, out: Path) -> str | None:
        command = [sys.executable, str(ROOT / "audit/check"), "--jobs", "1", str(out)]
        done = subprocess.run(command, capture_output=True, text=True)
        if not (found := re.search(rf"(?m)^(?:holds +{promise}|BROKEN +{promise}.*\n +(.+))", done.stdout)):
            raise RuntimeError(done.stderr)
        return found[1]

    return sign


def no_lease(from_s: int, until_s: int) -> Sign:
    def sign(_report: Json, out: Path) -> str | None:
        hosts = json.loads((out / "record/run.json").read_text())["hosts"]
        with gzip.open(out / "record/grants.csv.gz", "rt") as file:
            times_s = [(int(row["at_us"]) - hosts[row["host"]]["zero_us"]) / 1e6 for row in csv.DictReader(file)]
        first_s = min((at_s for at_s in times_s if at_s > from_s), default=None)
        if first_s is None:
            raise NoVerdict("control never came back")
        return f"no lease was granted from {from_s} s to {first_s:.1f} s" if first_s > until_s else None

    return sign


def unacked(report: Json, _out: Path) -> str | None:
    return f"{count:,} readings were never acked" if (count := report["readings"]["unacked"]) else None


def late(report: Json, _out: Path) -> str | None:
    if report["void"]:
        raise NoVerdict(f"the simulator ran {report['simulator_lag_p99_ms']} ms late")
    return None if report["on_time"] else f"loop p99 {report['loop_p99_ms']} ms, lag p99 {report['lag_p99_ms']} ms"


CASES = [
    drill("time-wrong-after-blackout", "audit/scenarios/limits/dark-late-half.toml", breaks("steady_cluster_time")),
    drill("time-wrong-after-blackout", "audit/scenarios/limits/dark-waiters-back.toml", breaks("steady_cluster_time")),
    drill("slow-start-after-clock-step", "audit/known/drills/seal-not-saved.toml", no_lease(7, 16)),
    drill("site-loss-late", "audit/known/drills/site-split-quarter.toml", late, cores=30),
    drill("worst-day-collapses", "audit/known/drills/worst-day-eighth.toml", unacked, cores=4),
]
