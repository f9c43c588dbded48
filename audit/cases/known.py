"""The cases that are expected to fail: those of the bugs and assumptions that the manual lists."""

import math
import re
from collections import Counter

from .case import CASES, ROOT, Case
from .rust import TESTS

WORST = {
    "dark-late-half": 5,
    "dark-waiters-back": 8,
    "drain-reverts-slow-region": 10,
    "drift-expires-commands": 14,
    "late-returns-cut-reserve": 0.45,
    "live-streams-take-gigabytes": 3100,
    "marks-wait-for-refill": 11,
    "misled-relay-misdates-first-devices": 250,
    "misled-relay-misdates-readings": 250,
    "restarting-relays-revert-devices": 400,
    "seldom-meters-swing-feeder": 1.5,
    "slow-hellos-expire-later-commands": 24,
    "seal-not-saved": 22,
    "pause-at-70-percent": 68,
    "site-lost-direct": 200,
    "site-split": 1e-6,
    "site-split-quarter": 200,
    "torn-tail-unnoticed": 10,
}
"""The largest `Wrong.size` that the known issue explains, where that is not 1."""

PAGES = "README.md", "docs/known-issues.md"
UNTESTED = "It has no test"

LISTED = {
    name: line
    for page in PAGES
    for line in (ROOT / page).read_text().splitlines()
    for name in re.findall(r"\[([a-z0-9-]+)\]\([./]*journal/bugs/\1\.md\)", line)
}


def worst(case: Case) -> float | None:
    """None if it must be right. A Rust test asserts its own bound, before the assertion that is expected to fail."""
    if case in TESTS:
        return math.inf
    return WORST.get(case.name, 1) if case.issue in LISTED else None


def always_shows(case: Case) -> bool:
    """Rust tests are deterministic. On real processes, a race may not show."""
    return case in TESTS


def of_console() -> set[str]:
    """The issues whose tests run in the browser."""
    tests = (ROOT / "crates/aggregator/console/test").glob("*.test.js")
    return {name for path in tests for name in re.findall(r'todo: "([a-z0-9-]+)"', path.read_text())}


def disagreements() -> list[str]:
    """Between the pages, the journal, the tests and audit/scenarios/limits."""
    expected = {name for name, line in LISTED.items() if UNTESTED not in line}
    failing = {case.issue for case in CASES if worst(case) is not None} | of_console()
    limits = {path.stem for path in (ROOT / "audit/scenarios/limits").glob("*.toml")}
    names = Counter(case.name for case in CASES)
    return [
        *(f"{count} cases are named {name}" for name, count in names.items() if count > 1),
        *(f"{name} is a known issue, and no test is expected to fail for it" for name in expected - failing),
        *(f"{name} is expected to fail, and the README doesn't list it as tested" for name in failing - expected),
        *(f"{name} has no journal entry" for name in LISTED if not (ROOT / f"journal/bugs/{name}.md").exists()),
        *(f"{name} is no case" for name in (limits | WORST.keys()) - names.keys()),
    ]
