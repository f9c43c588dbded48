"""The cases that are expected to fail, and their agreement with docs/known-issues.md."""

import math
import re

from .case import CASES, ROOT, Case
from .rust import TESTS

WORST = {
    "dark-late-half": 1,
    "dark-waiters-back": 1,
    "seal-not-saved": 22,
    "site-split-quarter": 200,
    "torn-tail-unnoticed": 10,
    "worst-day-eighth": 0.5,
}
"""For each, the largest `Wrong.size` that the known issue explains. Every other case must be right."""

PAGE = ROOT / "docs/known-issues.md"
UNTESTED = "It has no test."


def worst(case: Case) -> float | None:
    """A Rust test asserts its own bound, before the assertion that is expected to fail."""
    return math.inf if case in TESTS else WORST.get(case.name)


def always_shows(case: Case) -> bool:
    """Rust tests are deterministic. On real processes, a race may not show."""
    return case in TESTS


def disagreements() -> list[str]:
    """Between the page, the journal, the cases and audit/scenarios/limits."""
    entries = re.finditer(r"(?m)^.*\[([a-z0-9-]+)\]\(\.\./journal/bugs/\1\.md\).*", PAGE.read_text())
    listed = {entry[1]: entry[0] for entry in entries}
    expected = {name for name, line in listed.items() if UNTESTED not in line}
    failing, names = {case.issue for case in CASES if worst(case) is not None}, {case.name for case in CASES}
    limits = {path.stem for path in (ROOT / "audit/scenarios/limits").glob("*.toml")}
    return [
        *(f"{name} is in {PAGE.name}, and no case is expected to fail for it" for name in expected - failing),
        *(f"{name} is expected to fail, and {PAGE.name} doesn't list it as tested" for name in failing - expected),
        *(f"{name} has no journal entry" for name in listed if not (ROOT / f"journal/bugs/{name}.md").exists()),
        *(f"{name} is no case" for name in (limits | WORST.keys()) - names),
    ]
