"""Bugs that have shown only in drills at full size."""

from pathlib import Path

from harness import Json

from .case import CASES, Wrong
from .drills import drill, overloaded, unacked


def heatwave(report: Json, out: Path) -> Wrong | None:
    return unacked(report, out) or overloaded(report, out)


def long_on_one_copy(report: Json, _out: Path) -> Wrong | None:
    seconds = float(report["one_copy_s"])
    return Wrong(f"readings were on one copy for {seconds} s", seconds) if seconds > 11 else None


def step_of_seconds(report: Json, _out: Path) -> Wrong | None:
    seconds = max(float(edge["p99_ms"]) for edge in report["edges"]) / 1000
    return Wrong(f"a step took {seconds:.1f} s", seconds) if seconds > 1 else None


CASES += [
    drill("heatwave-fails-now-and-then", "drills/heatwave.toml", heatwave, cores=24),
    drill("storm-long-on-one-copy", "drills/storm.toml", long_on_one_copy, cores=30),
    drill("direct-step-takes-seconds", "drills/direct-large.toml", step_of_seconds, cores=30),
]
