"""Drills that are judged by how soon each step of the frequency is answered."""

import csv
import gzip
import json
import math
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from harness import Json, wait_for

from ..case import Stage, need

NODES = {"gateways": 2, "aggregators": 2, "controllers": 2, "relays": 2, "coordinators": 3}


def toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(it)}" for key, it in value.items()) + " }"
    if isinstance(value, list | range):
        return "[" + ", ".join(map(toml, value)) + "]"
    return json.dumps(value)


def steps(first_s: float, last_s: float, gap_s: float) -> list[Json]:
    levels = [49.7, 50.0, 50.25, 50.0, 49.88, 50.0]
    count = int((last_s - first_s) / gap_s) + 1
    return [{"at": round(first_s + n * gap_s, 3), "hz": levels[n % 6]} for n in range(count)]


def rows(folder: Path, name: str) -> list[dict[str, str]]:
    with gzip.open(folder / f"{name}.csv.gz", "rt") as file:
        return list(csv.DictReader(file))


class Drill:
    """A drill that has begun. The keywords are a scenario's, but `cluster` only says what differs from `NODES`."""

    def __init__(self, stage: Stage, cluster: Json | None = None, **scenario: object) -> None:
        keys = {"seed": 1, "cluster": NODES | (cluster or {})} | scenario
        (file := stage.folder / "scenario.toml").write_text("".join(f"{k} = {toml(v)}\n" for k, v in keys.items()))
        self.out = stage.folder / "drill"
        self.process = subprocess.Popen([stage.binary, "drill", file, "--out", self.out])

    def sleep_until(self, scenario_s: float) -> None:
        log = self.out / "logs/drill.log"
        after = wait_for("the drill's start", lambda: log.exists() and log.read_text().partition("time 0 is ")[2])
        time.sleep(max(0, float(str(after).split()[0]) + scenario_s - time.time()))

    def outcome(self) -> "Outcome":
        code = self.process.wait()
        need(code in (0, 1) and (self.out / "report.json").exists(), f"the drill exits {code}")
        return Outcome(self.out)


class Outcome:
    """What the devices did, by the record of a drill whose simulator kept up."""

    def __init__(self, out: Path) -> None:
        self.report = json.loads((out / "report.json").read_text())
        need((lag_ms := self.report["simulator_lag_p99_ms"]) <= 5, f"the simulator ran {lag_ms} ms late")
        self.run = json.loads((out / "record/run.json").read_text())
        [self.zero_us] = [host["zero_us"] for host in self.run["hosts"].values()]
        self.parts = list((out / "record/devices").iterdir())

    def seconds(self, row: dict[str, str]) -> float:
        return float(round((int(row["at_us"]) - self.zero_us) / 1e6, 3))

    def answers_ms(self, from_s: float = 0) -> list[float]:
        """For each step from then on, and each region: the time until 99% of the owed devices had answered."""
        waits: dict[tuple[float, str], list[float]] = defaultdict(list)
        for part in self.parts:
            edges = {row["step"]: (self.seconds(row), row["region"]) for row in rows(part, "steps")}
            for row in rows(part, "responses"):
                if not row["feeder"] and row["answer"] != "excused":
                    ms = int(row["after_us"]) / 1000 if row["answer"] == "applied" else math.inf
                    waits[edges[row["step"]]] += [ms] * int(row["devices"])
        return [sorted(it)[math.ceil(0.99 * len(it)) - 1] for (at_s, _), it in sorted(waits.items()) if at_s >= from_s]

    def reverted(self) -> int:
        """The times that a device which was owed commands fell to its default, excused by the judge or not."""
        owed = (row for part in self.parts for row in rows(part, "reversions") if row["owed"] == "true")
        return sum(int(row["devices"]) for row in owed if 0 <= self.seconds(row) <= self.run["duration_s"])
