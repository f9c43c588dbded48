"""The command line of audit/run."""

import argparse
import filecmp
import math
import os
import shutil
import signal
from fnmatch import fnmatch
from pathlib import Path

from .parts import Outcome, Part, all_parts, drill
from .playing import play_all
from .results import Result, Results, table


def file(text: str) -> Path:
    if not (path := Path(text).resolve()).is_file():
        raise argparse.ArgumentTypeError(f"{text} is no file")
    return path


def command_line() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description="Plays the checks that CI leaves out, on the cores that it may use. Run it again to resume.",
        epilog="Exits 0 if all passed, 1 if one failed, 2 for bad usage, and 3 if one was void or was not played.",
    )
    parser.add_argument("binary", type=file)
    parser.add_argument("out", type=Path, help="the folder for the results, which belongs to one binary")
    parser.add_argument("names", nargs="*", default=["*"], help="parts, as in 'outsider/*', or scenarios' files")
    parser.add_argument("--old", type=file, help="the last release's binary, for the roll and the upgrade")
    parser.add_argument("--old-firmware", type=file, help="examples/device.py in a checkout of that release")
    parser.add_argument("--minutes", type=float, default=math.inf, help="start only what should end within that time")
    parser.add_argument("--void-again", action="store_true", help="play the void parts again; a failed one never is")
    parser.add_argument("--list", action="store_true", help="only list the parts, with their cores and minutes")
    return parser


def main() -> int:
    args = (parser := command_line()).parse_intermixed_args()
    out: Path = args.out.resolve()
    binary, cores = out / "nordlicht", sorted(os.sched_getaffinity(0))
    known, chosen = all_parts(binary, args.old, args.old_firmware), dict[str, Part]()
    for name in args.names:
        found = [part for part in known if fnmatch(part.name, name)]
        if (scenario := Path(name).resolve()).suffix == ".toml" and scenario.is_file():
            found = [drill(binary, f"given/{scenario.stem}", scenario)]
        if not found:
            parser.error(f"{name} is no part and no scenario's file: see --list")
        chosen |= {part.name: part for part in found}
    if args.list:
        print(*(f"{part.name:48}{part.cores:3} cores{part.minutes:5.1f} min" for part in chosen.values()), sep="\n")
        return 0

    if not binary.exists():  # A copy, so that a new build doesn't change what is being checked.
        out.mkdir(parents=True, exist_ok=True)
        Path(shutil.copy(args.binary, out / "nordlicht.draft")).rename(binary)
    elif not filecmp.cmp(args.binary, binary, shallow=False):
        parser.error(f"{out} has the results of another binary: name a new folder")
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # An interrupted part has no result, and is played on resuming.

    results = Results(out / "results.jsonl")
    ended = {name for name, outcome in results.latest().items() if not (args.void_again and outcome == Outcome.VOID)}
    due = [part for part in chosen.values() if part.name not in ended and not part.lacks]
    refusals: dict[str, str] = {}
    for result in play_all(due, cores, out, args.minutes):
        print(f"{result.outcome.value:11}{result.name} ({result.seconds:.0f} s): {result.said}", flush=True)
        if result.outcome == Outcome.NOT_PLAYED:
            refusals[result.name] = result.said
        else:
            results.add(result)

    latest, runs = results.latest(), [run for run in results.runs if run.name in chosen]
    for part in (part for part in chosen.values() if part.name not in latest):
        hindrance = f"it needs {part.cores} cores" if part.cores > len(cores) else "no time was left"
        runs.append(Result(part.name, Outcome.NOT_PLAYED, part.lacks or refusals.get(part.name, hindrance)))
    print("", table(runs), "", f"Each run's output, and the files of those not passed, are in {out}", sep="\n")
    outcomes = {latest.get(name, Outcome.NOT_PLAYED) for name in chosen}
    return 1 if Outcome.FAILED in outcomes else 0 if outcomes == {Outcome.PASSED} else 3
