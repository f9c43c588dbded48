"""The cases that are drills, each with the part of its verdict that shows the bug."""

import csv
import gzip
import json
import math
import os
import re
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from harness import Json

from .case import CASES, ROOT, Case, NoVerdict, Stage, Wrong

Sign = Callable[[Json, Path], Wrong | None]
"""Takes a drill's report and its folder."""


def drill(issue: str, scenario: str, sign: Sign, cores: int | None = None) -> Case:
    """With `cores`, it runs alone on so many. A drill's faults come by the clock, and its judge measures times."""

    def play(stage: Stage) -> Wrong | None:
        if cores:
            if len(present := sorted(os.sched_getaffinity(0))) < cores:
                raise NoVerdict(f"it needs {cores} cores")
            os.sched_setaffinity(0, present[:cores])
        out = stage.folder / "drill"
        done = subprocess.run([stage.binary, "drill", ROOT / scenario, "--out", out], capture_output=True, text=True)
        if done.returncode == 2:
            raise RuntimeError(done.stderr)
        if not (out / "report.json").exists():
            raise NoVerdict(f"the drill was not played to its end: {done.stderr[-300:]}")
        report = json.loads((out / "report.json").read_text())
        if not report["safe"]:
            return Wrong(f"the drill is not safe: {report['violations']}", math.inf)
        return sign(report, out)

    return Case(issue, Path(scenario).stem, play, is_timed=not cores, cores=cores, is_heavy=sign is reverted)


def breaks(promise: str) -> Sign:
    """One of audit/check's."""

    def sign(_report: Json, out: Path) -> Wrong | None:
        command = [sys.executable, str(ROOT / "audit/check"), "--jobs", "1", str(out)]
        done = subprocess.run(command, capture_output=True, text=True)
        if not (found := re.search(rf"(?m)^(?:holds +{promise}|BROKEN +{promise}.*((?:\n +.+)+))", done.stdout)):
            raise RuntimeError(done.stderr)
        return Wrong(found[1].strip()) if found[1] else None

    return sign


def leaps(report: Json, out: Path) -> Wrong | None:
    """Its size is the seconds by which cluster time does."""
    if not (wrong := breaks("steady_cluster_time")(report, out)):
        return None
    return Wrong(wrong.evidence, max(abs(float(it)) for it in re.findall(r"leaps by (\S+) s", wrong.evidence)))


def no_commands(from_s: int, until_s: int) -> Sign:
    """Some region's devices apply none in that time."""

    def sign(_report: Json, out: Path) -> Wrong | None:
        run = json.loads((out / "record/run.json").read_text())
        first_s = dict.fromkeys(range(run["regions"]), math.inf)
        for part in (out / "record/devices" / name for name in run["parts"]):
            zero_us = run["hosts"][json.loads((part / "part.json").read_text())["host"]]["zero_us"]
            with gzip.open(part / "commands.csv.gz", "rt") as file:
                for row in csv.DictReader(file):
                    region, at_s = int(row["region"]), (int(row["first_applied_us"]) - zero_us) / 1e6
                    if at_s > from_s:
                        first_s[region] = min(first_s[region], at_s)
        region, at_s = max(first_s.items(), key=lambda it: it[1])
        end = "the end" if at_s == math.inf else f"{at_s:.1f} s"
        evidence = f"no device of region {region} applied a command from {from_s} s to {end}"
        return Wrong(evidence, at_s) if at_s > until_s else None

    return sign


def unacked(report: Json, _out: Path) -> Wrong | None:
    count = report["readings"]["unacked"]
    return Wrong(f"{count:,} readings were never acked", count / report["readings"]["sampled"]) if count else None


def reverted(report: Json, _out: Path) -> Wrong | None:
    if not (count := report["needless_reversions"]):
        return None
    lag = f"the simulator ran {report['simulator_lag_p99_ms']} ms late"
    return Wrong(f"{count:,} devices fell to their default while a controller could have served them; {lag}", count)


def overloaded(report: Json, _out: Path) -> Wrong | None:
    if (over_s := report["over_limit_s"]) <= 2:
        return None
    if report["simulator_lag_p99_ms"] > 100:
        raise NoVerdict(f"the simulator ran {report['simulator_lag_p99_ms']} ms late")
    return Wrong(f"a feeder was over its limit for {over_s} s, with batteries to spare", over_s)


def late(report: Json, _out: Path) -> Wrong | None:
    if report["void"]:
        raise NoVerdict(f"the simulator ran {report['simulator_lag_p99_ms']} ms late")
    evidence = f"loop p99 {report['loop_p99_ms']} ms, lag p99 {report['lag_p99_ms']} ms"
    return None if report["on_time"] else Wrong(evidence, float(report["loop_p99_ms"]))


CASES += [
    drill("slow-gateway-ends-limit", "audit/cases/drills/slow-gateway-ends-limit.toml", overloaded),
    drill("revision-falls-after-blackout", "audit/cases/drills/slow-holder-after-dark.toml", breaks("revisions_rise")),
    drill("time-wrong-after-blackout", "audit/scenarios/limits/dark-late-half.toml", leaps),
    drill("time-wrong-after-blackout", "audit/scenarios/limits/dark-waiters-back.toml", leaps),
    drill("slow-start-after-clock-step", "audit/cases/drills/seal-not-saved.toml", no_commands(7, 16)),
    drill("relay-dies-after-restart", "audit/scenarios/relays-new-controller.toml", reverted),
    drill("relay-dies-after-restart", "audit/scenarios/relays-both-restart.toml", reverted),
    drill("relay-dies-after-restart", "audit/scenarios/relays-and-concentrators.toml", reverted),
    drill("relay-dies-after-restart", "audit/scenarios/members-rebooted.toml", reverted),
    drill("relay-dies-after-restart", "audit/scenarios/relays-few-powered.toml", reverted),
    drill("relay-dies-after-restart", "drills/field/relay-during-turns.toml", reverted),
    drill("site-loss-late", "audit/cases/drills/site-split-quarter.toml", late, cores=30),
    drill("site-loss-late", "audit/scenarios/site-lost-direct.toml", late, cores=4),
    drill("starved-gateway-taken-for-dead", "audit/cases/drills/worst-day-eighth.toml", unacked, cores=4),
]
