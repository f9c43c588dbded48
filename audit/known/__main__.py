"""Plays the test of each known issue, and expects it to fail. See README.md."""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from . import clusters, drills, rust
from .case import ROOT, Case, NoVerdict, Outcome

CASES = [*clusters.CASES, *drills.CASES, *rust.cases()]
LIMIT_S = 300
UNTESTED = "No test yet."


def disagreements() -> list[str]:
    """Between the README's known issues, the journal, the cases and audit/scenarios/limits."""
    section = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    lines = {found[1]: found[0] for found in re.finditer(r"(?m)^- \[([a-z0-9-]+)\]\(journal/bugs/\1\.md\).*", section)}
    tested, expected = {case.issue for case in CASES}, {name for name in lines if UNTESTED not in lines[name]}
    limits = {*(ROOT / "audit/scenarios/limits").glob("*.toml")} - {ROOT / case.name for case in CASES}
    return [
        *(f"no name and link in: {line}" for line in re.findall(r"(?m)^- .*", section) if line not in lines.values()),
        *(f"{name} is in the README, and has no case" for name in expected - tested),
        *(f"{name} has a case, and the README doesn't list it as tested" for name in tested - expected),
        *(f"{name} has no journal entry" for name in lines if not (ROOT / f"journal/bugs/{name}.md").exists()),
        *(f"{path} is not in drills.py" for path in limits),
    ]


def play_here(case: Case, binary: Path, folder: Path) -> tuple[Outcome, str]:
    try:
        evidence = case.play(binary, folder)
    except (NoVerdict, TimeoutError) as error:
        return Outcome.NO_VERDICT, str(error)
    except Exception as error:
        return Outcome.BROKEN, traceback.format_exc() + str(getattr(error, "stderr", None) or "")
    return (Outcome.SHOWS, evidence) if evidence else (Outcome.PASSES, "")


def play_apart(case: Case, binary: Path) -> tuple[Outcome, str]:
    """With a network of its own, so every port is free, and process ids of its own, so nothing outlives it."""
    apart = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    apart += ["--map-root-user"] * (os.getuid() != 0) + ["sh", "-c", 'ip link set lo up && "$@"', "sh"]
    with tempfile.TemporaryDirectory(prefix="known-", ignore_cleanup_errors=True) as folder:
        command = [*apart, sys.executable, "-B", "-m", "known", str(binary), case.name, "--here", folder]
        try:
            done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=LIMIT_S)
        except subprocess.TimeoutExpired:
            return Outcome.NO_VERDICT, f"it was ended after {LIMIT_S} s"
    if done.returncode:
        return Outcome.BROKEN, f"exit {done.returncode}: {done.stderr}"
    outcome, text = json.loads(done.stdout)
    return Outcome[outcome], text


def report(binary: Path, case: Case) -> Outcome:
    began = time.monotonic()
    outcome, text = play_apart(case, binary)
    if outcome is Outcome.BROKEN:  # A race can break a sound script once. One that has rotted breaks every time.
        print(f"{case.name} broke, and is played again: {text}", flush=True)
        outcome, text = play_apart(case, binary)
    if outcome is Outcome.PASSES:
        text = "If it passes every time, the issue is fixed: make this an ordinary test, and take it off the README."
    print(f"{outcome.value:<19}{case.issue} ({case.name}, {time.monotonic() - began:.0f} s)\n    {text}", flush=True)
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve(strict=True))
    parser.add_argument("names", nargs="*", help="issues, or cases as they are printed; by default all")
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--jobs", type=int, default=max(1, cores // 2), help="by default one for every two cores")
    parser.add_argument("--here", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_intermixed_args()
    if unknown := set(args.names) - {name for case in CASES for name in (case.issue, case.name)}:
        parser.error(f"no such issue or case: {', '.join(unknown)}")
    cases = [case for case in CASES if not args.names or {case.issue, case.name} & set(args.names)]
    if args.here:
        outcome, text = play_here(cases[0], args.binary, args.here)
        print(json.dumps([outcome.name, text]))
        return 0

    with ThreadPoolExecutor(args.jobs) as pool:
        outcomes = Counter(pool.map(partial(report, args.binary), [case for case in cases if not case.alone]))
    outcomes.update(report(args.binary, case) for case in cases if case.alone)
    problems = disagreements()
    print(*problems, "Known issues: " + ", ".join(f"{outcomes[it]} {it.value}" for it in Outcome), sep="\n")
    return int(bool(problems or outcomes[Outcome.BROKEN]))


if __name__ == "__main__":
    sys.exit(main())
