"""Subcommands that may fail or wait."""

import csv
import subprocess
from typing import NamedTuple

from .cluster import Cluster

Row = dict[str, str]


class Done(NamedTuple):
    code: int
    """Negative if it had to be ended."""
    said: str


def launch(*line: object, env: dict[str, str] | None = None) -> subprocess.Popen[str]:
    return subprocess.Popen(list(map(str, line)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=env)


def outcome(process: subprocess.Popen[str], seconds: float | None = None) -> Done:
    try:
        said = process.communicate(timeout=seconds)[0]
    except subprocess.TimeoutExpired:
        process.kill()
        said = process.communicate()[0]
    print(process.args, "->", process.returncode, said, flush=True)
    return Done(process.returncode, said.strip())


def run(*line: object, env: dict[str, str] | None = None) -> Done:
    return outcome(launch(*line, env=env))


def begin(cluster: Cluster, *words: object) -> subprocess.Popen[str]:
    return launch(cluster.binary, *words, "--dir", cluster.dir)


def attempt(cluster: Cluster, *words: object, seconds: float | None = None) -> Done:
    return outcome(begin(cluster, *words), seconds)


def export(cluster: Cluster, kind: str, start: int, end: int, *options: object) -> tuple[int, str, list[Row]]:
    """The exit code, what it said, and the rows."""
    (file := cluster.folder / "export.csv").unlink(missing_ok=True)
    code, said = attempt(cluster, "export", kind, "--from", start, "--to", end, "--out", file, *options, seconds=100)
    return code, said, list(csv.DictReader(file.open())) if file.exists() else []
