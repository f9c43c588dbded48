"""Plays each case. A fixed bug must stay fixed, and a known issue may not get worse. See README.md."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from functools import partial
from pathlib import Path

from harness import Fleet, Trace

from . import known, stalls
from .case import CASES, ROOT, Case, NoVerdict, Stage

LIMIT_S, LONG_LIMIT_S = 600, 1200
RESULT = "outcome.json"
EXIT_VOID = 3
STARVED_S = 0.25
"""Devices that are held up for longer than a window make faults of their own."""
REPORTS: dict[Case, str] = {}
"""What each case came to. Those that failed are printed again at the end, where a long log is read."""


class Outcome(Enum):
    RIGHT = "right"
    KNOWN = "known issue"
    NOT_SHOWN = "did not show"
    VOID = "VOID"
    WRONG = "WRONG"
    WORSE = "WORSE"
    FIXED = "FIXED"
    NO_VERDICT = "NO VERDICT"
    TIMED_OUT = "TIMED OUT"
    BROKEN = "BROKEN"

    @property
    def fails(self) -> bool:
        return self.value.isupper()


def play_here(case: Case, stage: Stage) -> tuple[Outcome, str]:
    worst = None if stage.control else known.worst(case)
    try:
        wrong = case.play(stage)
    except NoVerdict as error:
        return Outcome.NO_VERDICT, str(error)
    except TimeoutError as error:
        return Outcome.TIMED_OUT, str(error)
    except Exception as error:
        return Outcome.BROKEN, traceback.format_exc() + str(getattr(error, "stderr", None) or "")
    if not wrong and Trace.has_measured and case.gates_ci:
        return Outcome.BROKEN, "It measures how long something lasts, so it must be a `@timed_case`."
    if not wrong and known.always_shows(case):
        return Outcome.FIXED, "Make it an ordinary test, and take it off the README."
    if not wrong:
        return Outcome.RIGHT if worst is None else Outcome.NOT_SHOWN, ""
    if worst is not None and wrong.size <= worst:
        return Outcome.KNOWN, f"{wrong.evidence} (size {wrong.size:.3g} of at most {worst:g})"
    if case.is_timed and Fleet.longest_stall_s > STARVED_S:
        return Outcome.VOID, f"{wrong.evidence}; but the devices were held up for {Fleet.longest_stall_s:.2f} s"
    if worst is None:
        return Outcome.WRONG, wrong.evidence
    return Outcome.WORSE, f"{wrong.evidence} (size {wrong.size:.3g}, where {worst:g} is known)"


def play_apart(binary: Path, options: list[str], case: Case) -> Outcome:
    """With a network of its own, so every port is free, and process ids of its own, so nothing outlives it."""
    apart = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    apart += ["--map-root-user"] * (os.getuid() != 0) + ["sh", "-c", 'ip link set lo up && "$@"', "sh"]
    began, folder = time.monotonic(), Path(tempfile.mkdtemp(prefix=f"case-{case.name}-"))
    command = [*apart, sys.executable, "-B", "-m", "cases", str(binary), case.name, "--here", str(folder), *options]
    limit_s, log, result = LONG_LIMIT_S if case.is_long else LIMIT_S, folder / "case.log", folder / RESULT
    try:
        with log.open("w") as out:
            subprocess.run(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out, timeout=limit_s, cwd=ROOT)
        name, text = json.loads(result.read_text()) if result.exists() else ("BROKEN", log.read_text()[-4000:])
    except subprocess.TimeoutExpired:
        name, text = "TIMED_OUT", f"it was ended after {limit_s} s"
    if (outcome := Outcome[name]).fails:
        text += f"\nIts files are in {folder}"
    else:
        shutil.rmtree(folder, ignore_errors=True)
    title = case.name if case.name == case.issue else f"{case.issue}: {case.name}"
    lines = [f"{outcome.value:<14}{title} ({time.monotonic() - began:.0f} s)", *text.strip().splitlines()]
    REPORTS[case] = "\n    ".join(lines)
    print(REPORTS[case], flush=True)
    return outcome


def play_all(binary: Path, options: list[str], cases: list[Case], jobs: int) -> dict[Case, Outcome]:
    """A case whose set-up has failed beside the others gets one more try, alone. Nothing else is replayed."""
    together = sorted((case for case in cases if not case.cores), key=lambda case: not case.is_long)
    outcomes: dict[Case, Outcome] = {}
    for is_heavy, at_once in (False, jobs), (True, max(jobs // 2, 1)):
        some = [case for case in together if case.is_heavy == is_heavy]
        with ThreadPoolExecutor(at_once) as pool:
            outcomes |= zip(some, pool.map(partial(play_apart, binary, options), some), strict=True)
    again = [case for case in together if outcomes[case] == Outcome.NO_VERDICT]
    return outcomes | {case: play_apart(binary, options, case) for case in again + [it for it in cases if it.cores]}


def main() -> int:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve(strict=True))
    parser.add_argument("names", nargs="*", help="issues or cases; by default those that gate CI")
    parser.add_argument("--timed", action="store_true", help="play the cases that rest on real time in their place")
    parser.add_argument("--jobs", type=int, help="by default one for each core, and a quarter more for those of CI")
    parser.add_argument("--control", action="store_true", help="leave the trigger out; the case must then be right")
    parser.add_argument("--stall-s", type=float, default=0, help="hold each case up for up to so long, now and then")
    parser.add_argument("--here", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_intermixed_args()
    if args.here:
        if args.stall_s:
            stalls.go_on_in_a_stalled_child(args.stall_s)
        outcome, text = play_here(
            next(it for it in CASES if it.name == args.names[0]), Stage(args.binary, args.here, args.control)
        )
        (args.here / RESULT).write_text(json.dumps([outcome.name, text]))
        sys.stdout.flush()
        os._exit(0)  # The fleet's thread and the nodes end with the namespace.
    if unknown := set(args.names) - {name for case in CASES for name in (case.issue, case.name)}:
        parser.error(f"no such issue or case: {', '.join(unknown)}")
    named = [case for case in CASES if {case.issue, case.name} & set(args.names)]
    chosen = named or [case for case in CASES if (case.is_timed if args.timed else case.gates_ci)]
    cores = len(os.sched_getaffinity(0))
    jobs = args.jobs or (cores * 5 // 4 if all(case.gates_ci for case in chosen) else cores)
    played = play_all(args.binary, [f"--stall-s={args.stall_s}"] + ["--control"] * args.control, chosen, jobs)
    disagreements = [] if named else known.disagreements()
    problems = disagreements + [f"failed: {REPORTS[case]}" for case, outcome in played.items() if outcome.fails]
    counts = Counter(played.values())
    print(*problems, "Cases: " + ", ".join(f"{count} {it.value}" for it, count in counts.items()), sep="\n")
    failures = {outcome for outcome in counts if outcome.fails}
    return 1 if disagreements or failures - {Outcome.VOID} else EXIT_VOID if failures else 0


if __name__ == "__main__":
    sys.exit(main())
