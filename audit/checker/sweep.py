"""Runs every check over a record: some on the whole of it, and the others on one range of windows at a time."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import pairwise

from .case import Case
from .clocks import steady_cluster_time
from .parallel import results
from .promises import PROMISES, Promise
from .record import NEVER, Record, group, read_windows, sampled_windows
from .rows import Window

ROWS_AT_ONCE, FEWEST_WINDOWS = 200_000, 20
SHOWN = 5


@dataclass
class Findings:
    counts: Counter[str] = field(default_factory=Counter)
    evidence: dict[str, list[str]] = field(default_factory=dict)

    def add(self, name: str, findings: Iterable[str]) -> None:
        for finding in findings:
            self.counts[name] += 1
            if self.counts[name] <= SHOWN:
                self.evidence.setdefault(name, []).append(finding)

    def merge(self, other: "Findings") -> None:
        self.counts += other.counts
        for name, evidence in other.evidence.items():
            self.evidence[name] = (self.evidence.get(name, []) + evidence)[:SHOWN]


@dataclass
class Outcome:
    findings: Findings
    sampled: int
    ends: list[tuple[Window, Window]]
    """Each feeder's first and last row of the range."""


def ranges(record: Record) -> Iterator[range]:
    """They meet only between two sampled windows, so that a time without samples is inside one range."""
    sizes = sum((shelf.sizes for shelf in record.shelves.values()), Counter[int]())
    sampled = sampled_windows(record)
    starts, rows = [-NEVER], 0
    for window, size in sorted(sizes.items()):
        if rows > ROWS_AT_ONCE and window >= starts[-1] + FEWEST_WINDOWS and {window - 1, window} <= sampled:
            starts.append(window)
            rows = 0
        rows += size
    return (range(start, end) for start, end in pairwise([*starts, NEVER]))


def examine(case: Case, promises: list[Promise], only: range | None = None) -> Outcome:
    if only is not None:
        case = case.with_windows(read_windows(case.record, only))
    findings, windows = Findings(), case.record.windows
    for promise in promises:
        findings.add(promise.name, promise.check(case))
    ends = [(min(rows), max(rows)) for rows in group(windows, lambda w: w.feeder).values()]
    return Outcome(findings, sum(row.sampled for row in windows), ends)


def sweep(record: Record, jobs: int) -> Findings:
    case = Case(record)
    tasks = [partial(examine, case, [promise]) for promise in PROMISES if not promise.by_window]
    tasks += [partial(examine, case, [p for p in PROMISES if p.by_window], only) for only in ranges(record)]
    findings, sampled = Findings(), 0
    lasts: dict[int, Window] = {}
    for outcome in results(tasks, jobs):
        findings.merge(outcome.findings)
        sampled += outcome.sampled
        seam = [row for first, _ in outcome.ends if first.feeder in lasts for row in (lasts[first.feeder], first)]
        findings.add("steady_cluster_time", steady_cluster_time(case.with_windows(replace(record, windows=seam))))
        lasts |= {last.feeder: last for _, last in outcome.ends}
    if sampled < (counted := sum(part["sampled"] for part in record.parts)):
        findings.add("whole_readings", [f"the parts count {counted} readings, but their windows only {sampled}"])
    return findings
