"""The list of parts: each is one check that CI leaves out, with the cores and the time that it takes."""

import re
import sys
import tomllib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

from cases.case import CASES, ROOT
from outsider.plans import PLANS

AUDIT, WITH_ARCHIVE = ROOT / "audit", ROOT / ".ci/with-archive"
SEEDS = range(9101, 9107)
DRILL_CORES = {10_000: 2, 50_000: 3, 200_000: 4, 400_000: 8}
"""By the most devices that so many cores carry. Larger fleets get 16."""
JUDGING_MINUTES = 0.6
"""What a plan or a drill takes beyond its faults, to start and to be judged."""
TIMED_PARTS, TIMED_CORES, TIMED_CASE_MINUTES = 4, 4, 1


class Outcome(Enum):
    """From the best to the worst."""

    PASSED = "passed"
    NOT_PLAYED = "NOT PLAYED"
    VOID = "VOID"
    FAILED = "FAILED"


Verdict = Callable[[int, str], Outcome]
"""From a command's exit code and output."""


def by_exit_code(code: int, _output: str) -> Outcome:
    return {0: Outcome.PASSED, 3: Outcome.VOID}.get(code, Outcome.FAILED)


def of_drill(code: int, output: str) -> Outcome:
    """Only a drill that was played to its end and judged can be void."""
    return Outcome.FAILED if "the drill failed:" in output else by_exit_code(code, output)


def of_plan(code: int, output: str) -> Outcome:
    """A plan whose own devices ran late passes without timing the commands."""
    return Outcome.FAILED if code else Outcome.VOID if "\nuntried on-time" in output else Outcome.PASSED


def of_case(code: int, output: str) -> Outcome:
    if "names no binary" in output:
        return Outcome.NOT_PLAYED
    return by_exit_code(code, output)


def beginning_with(demanded: str) -> Verdict:
    """For a scenario beyond the promises, which names the verdict that it must get."""
    return lambda _, output: Outcome.PASSED if f": {demanded}" in output.strip().split("\n")[-1] else Outcome.FAILED


@dataclass(frozen=True)
class Step:
    """A command. It runs in the part's own folder."""

    words: Sequence[str | Path]
    verdict: Verdict = by_exit_code
    reads: str = "."
    """What the part's first step must have left. Without it, this step is skipped unless the first has passed."""


@dataclass(frozen=True)
class Part:
    name: str
    cores: int
    minutes: float
    """An estimate, by which the largest start first."""
    steps: Sequence[Step]
    lacks: str = ""
    """Why it can't be played."""
    checks_safety: bool = True
    """False for a part that mainly judges speed. Such parts wait until all others have started."""


def python(*words: str | Path) -> list[str | Path]:
    return [sys.executable, *words]


def audits() -> list[Step]:
    lines = (python(AUDIT / "check", *option, "drill") for option in ((), ("--self-test",)))
    return [Step(words, reads="drill/record/run.json") for words in lines]


def drill(binary: Path, name: str, file: Path) -> Part:
    """The drill's own judge and `audit/check` both judge it."""
    scenario = tomllib.loads(text := file.read_text())
    devices = scenario["fleet"]["devices"]
    cores = next((cores for most, cores in DRILL_CORES.items() if devices <= most), 16)
    words: list[str | Path] = [binary, "drill", file, "--out", "drill"]
    if "under .ci/with-archive" in text:
        words.insert(0, WITH_ARCHIVE)
    demanded = re.search(r"(?m)^# Its verdict must begin: (.*)", text)
    steps = [Step(words, beginning_with(demanded[1]))] if demanded else [Step(words, of_drill), *audits()]
    return Part(name, cores, scenario["duration_s"] / 60 + JUDGING_MINUTES, steps)


def drills(binary: Path) -> Iterator[Part]:
    folders = {"scenario": "audit/scenarios", "large": "audit/scenarios/large", "archived": "audit/scenarios/archive"}
    for group, folder in (folders | {"field": "drills/field"}).items():
        yield from (drill(binary, f"{group}/{file.stem}", file) for file in sorted((ROOT / folder).glob("*.toml")))
    for seed in SEEDS:
        line = f'"$0" scenario --seed {seed} > drawn.toml && "$0" drill drawn.toml --out drill'
        yield Part(f"random/{seed}", 2, 1, [Step(["sh", "-c", line, binary], of_drill), *audits()])


def plans(binary: Path) -> Iterator[Part]:
    minutes = dict(re.findall(r"(?m)^\| `([a-z-]+)`[^|]*\| ([\d.]+) \|", (AUDIT / "outsider/README.md").read_text()))
    for plan in PLANS:
        step = Step([AUDIT / "outsider/run", binary, "--plan", plan, "--keep", "."], of_plan)
        yield Part(f"outsider/{plan}", 4, float(minutes[plan]) + JUDGING_MINUTES, [step])


def upgrades(binary: Path, old: Path | None, old_firmware: Path | None) -> Iterator[Part]:
    lacks = "" if old and old_firmware else "it needs --old and --old-firmware"
    upgrade = python(AUDIT / "upgrade", str(old), str(old_firmware), binary, "cluster")
    yield Part("release/upgrade", 2, 22, [Step(upgrade)], lacks)
    yield Part("release/upgrade-archived", 2, 22, [Step([WITH_ARCHIVE, *upgrade])], lacks)
    yield Part("release/roll", 8, 7, [Step(python(AUDIT / "roll", str(old), binary, "roll"))], lacks)


def timed_cases(binary: Path) -> Iterator[Part]:
    """Dealt out to a few parts, each of which plays its cases side by side."""
    timed = sorted((case for case in CASES if case.is_timed), key=lambda case: (case.is_heavy, case.is_long, case.name))
    for number in range(TIMED_PARTS):
        names = [case.name for case in timed[number::TIMED_PARTS]]
        step = Step([AUDIT / "cases/run", binary, *names])
        yield Part(f"timed/{number + 1}", TIMED_CORES, len(names) * TIMED_CASE_MINUTES / TIMED_CORES, [step])


def named_cases(binary: Path) -> Iterator[Part]:
    """Those that judge speed, or need an older release."""
    for case in CASES:
        if case.cores:
            step = Step([AUDIT / "cases/run", binary, case.name], of_case)
            yield Part(f"case/{case.name}", case.cores, 1.5, [step], checks_safety=False)


def all_parts(binary: Path, old: Path | None, old_firmware: Path | None) -> list[Part]:
    deployed = python("-m", "deployed", binary, "cluster")
    return [
        *plans(binary),
        *drills(binary),
        *upgrades(binary, old, old_firmware),
        *timed_cases(binary),
        *named_cases(binary),
        Part("clients/up", 4, 2, [Step(python("-m", "clients", binary, "cluster"))]),
        Part("clients/owners", 3, 5, [Step(deployed), Step([*deployed, "--self-test"])]),
        Part("planted", 6, 20, [Step(python(ROOT / "planted/run"))]),
    ]
