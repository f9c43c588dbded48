"""The cases that are expected to fail, and their agreement with docs/known-issues.md."""

import math
import re

from .case import CASES, ROOT, Case
from .rust import TESTS

WORST = {
    "arrived-devices-stay-awaited": 1,
    "blackout-overloads-feeder": 8,
    "dark-late-half": 1,
    "dark-waiters-back": 1,
    "enrolment-dips-dispatch": 8,
    "exchanged-off-devices-cut-dispatch": 1,
    "false-loss": 700,
    "gateway-without-tcp-keeps-feeders": 8,
    "loss-names-sound-time": 100,
    "megawatts-lost": 1,
    "ramping-inverters": 0.3,
    "readded-gateway-supplements-final-windows": 40,
    "remounted-disk-supplements-final-windows": 40,
    "reserve-counts-room-kept-for-others": 1,
    "rolling-restart-dips-reserve": 50,
    "seal-not-saved": 22,
    "site-split-quarter": 200,
    "sleeping-inverters": 0.4,
    "slow-devices-throttled": 0.5,
    "slow-gateway-ends-limit": 11,
    "slow-holder-after-dark": 1,
    "slow-readings-end-limit": 21,
    "slow-site-ends-limit": 21,
    "starting-devices-overload-feeder": 2,
    "torn-tail-unnoticed": 10,
    "unheard-moved-devices-add-to-dispatch": 14,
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
