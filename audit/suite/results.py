"""The results of all runs in one folder, and their table."""

import json
from collections import Counter
from dataclasses import asdict, dataclass
from pathlib import Path

from .parts import Outcome


@dataclass(frozen=True)
class Result:
    name: str
    outcome: Outcome
    said: str
    seconds: float = 0
    cores: int = 0
    busy: float = 0
    """The share of those cores' time in which they ran anything."""
    stolen: float = 0
    """The share that the host withheld."""

    def row(self) -> str:
        load = f"{self.seconds:.0f} | {self.cores} | {self.busy:.0%} | {self.stolen:.1%}" if self.cores else " | | |"
        return f"| `{self.name}` | {self.outcome.value} | {load} | {self.said.replace('|', '/')} |"


class Results:
    """A file that only grows, so that no run is forgotten when a part is played again."""

    def __init__(self, file: Path) -> None:
        self.file = file
        lines = map(json.loads, file.read_text().splitlines() if file.exists() else ())
        self.runs = [Result(**line | {"outcome": Outcome(line["outcome"])}) for line in lines]

    def add(self, result: Result) -> None:
        with self.file.open("a") as file:
            print(json.dumps(asdict(result) | {"outcome": result.outcome.value}), file=file)
        self.runs.append(result)

    def latest(self) -> dict[str, Outcome]:
        return {run.name: run.outcome for run in self.runs}


def table(results: list[Result]) -> str:
    """Markdown: a count for each group of parts, and a row for every run that didn't pass."""
    counts = Counter((result.name.partition("/")[0], result.outcome) for result in results)
    lines = ["| Runs | " + " | ".join(outcome.value for outcome in Outcome) + " |", "|---" * (len(Outcome) + 1) + "|"]
    for group in sorted({group for group, _ in counts}):
        lines.append(f"| {group} | " + " | ".join(str(counts[group, outcome]) for outcome in Outcome) + " |")
    rows = [it.row() for outcome in reversed(Outcome) for it in results if it.outcome == outcome != Outcome.PASSED]
    if rows:
        lines += ["", "| Part | Outcome | Seconds | Cores | Busy | Stolen | It said |", "|---" * 7 + "|", *rows]
    return "\n".join(lines)
