"""The command line of audit/check."""

import argparse
import gc
import os
import sys
from concurrent.futures.process import BrokenProcessPool
from functools import partial
from pathlib import Path

from .case import Case
from .parallel import results
from .promises import PROMISES, Promise
from .record import NEVER, WINDOW, Record, first_window, read, read_windows
from .sweep import sweep
from .tables import BadRecord

CELLS_TO_DOCTOR = 10_000


def check(record: Record, jobs: int) -> int:
    findings = sweep(record, jobs)
    for promise in PROMISES:
        count = findings.counts[promise.name]
        print(f"BROKEN  {promise.name} ({count})" if count else f"holds   {promise.name}")
        for finding in findings.evidence.get(promise.name, []):
            print(f"          {finding}")

    broken = [promise for promise in PROMISES if findings.counts[promise.name]]
    if broken and Case(record).void and all(promise.timing for promise in broken):
        print("VOID: only promises of timing failed, and the simulator itself ran late")
        return 3
    print(f"FAIL: {len(broken)} promises are broken" if broken else f"PASS: all {len(PROMISES)} promises hold")
    return int(bool(broken))


def new_finding(untouched: Case, promise: Promise) -> str | None:
    known = set(promise.check(untouched))
    return next((f for f in promise.check(Case(promise.doctor(untouched.record))) if f not in known), None)


def self_test(whole: Record, jobs: int) -> int:
    """Doctors a copy in memory: of the control tables in full, and of the last windows of the others."""
    last = first_window(whole) + whole.duration_us // WINDOW
    length = max(10, CELLS_TO_DOCTOR // len(whole.run["feeders"]))
    record = read_windows(whole, range(last - length, NEVER))
    if not any(row.acked for row in record.windows):
        record = read_windows(whole, range(first_window(whole) + length))
    untouched, missed = Case(record), 0
    tasks = [partial(new_finding, untouched, promise) for promise in PROMISES]
    for promise, new in zip(PROMISES, results(tasks, jobs), strict=True):
        missed += new is None
        print(f"{'caught' if new else 'MISSED'}  {promise.name}, after {promise.doctor.__name__}: {new}")
    print(f"FAIL: {missed} doctored records passed" if missed else f"PASS: all {len(PROMISES)} were caught")
    return int(bool(missed))


def main() -> int:
    parser = argparse.ArgumentParser(
        description="Checks a drill's record against every promise in audit/promises.md.",
        epilog="Exits 0 if all hold, 1 if not, 2 for a bad record, and 3 if only timing failed in a void drill.",
    )
    parser.add_argument("dir", type=Path, help="the drill's --out, or the record/ in it")
    # Gains proof that each check can fail. Off, since it took 13 to 24 s on a record whose check took 5 to 12. Turn
    # it on after changing a check. See journal/audit.md.
    parser.add_argument("--self-test", action="store_true", help="break each promise in a copy, and catch it")
    cores = min(len(os.sched_getaffinity(0)), 8)
    parser.add_argument("--jobs", type=int, default=cores, help="processes; by default one for each core, up to 8")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error("--jobs must be at least 1")
    folder: Path = arguments.dir.resolve()
    gc.disable()  # Millions of rows live to the end of their range, and the collector would keep scanning them.
    try:
        record = read(folder if (folder / "run.json").exists() else folder / "record", arguments.jobs)
        return (self_test if arguments.self_test else check)(record, arguments.jobs)
    except BadRecord as error:
        print(f"bad record: {error}", file=sys.stderr)
    except BrokenProcessPool:
        print("a process was killed, probably for lack of memory: use fewer --jobs", file=sys.stderr)
    except (KeyError, IndexError) as error:
        print(
            f"bad record: {folder}: it lacks a key, or names an unknown feeder or region: {error!r}",
            file=sys.stderr,
        )
    return 2
