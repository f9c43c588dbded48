"""Plays faults on a real cluster, and checks Nordlicht's promises from outside. See README.md."""

import argparse
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from . import wire
from .cluster import Stuck
from .judge import judge
from .plans import PLANS
from .play import play


def run(args: argparse.Namespace, plan: str) -> bool:
    folder = (args.keep / plan if args.keep else Path(tempfile.mkdtemp(prefix=f"outsider-{plan}-"))).resolve()
    folder.mkdir(parents=True, exist_ok=not args.keep)
    try:
        play(args.binary.resolve(), folder, args, plan)
    except Stuck as stuck:
        for line in (folder / "journal.txt").read_text().splitlines():
            if " BROKEN " in line:
                print(line[line.index("BROKEN") :])
        print(f"FAIL ({plan}, seed {args.seed}): {stuck}. The logs are in {folder}", flush=True)
        return False
    judging = multiprocessing.get_context("fork").Process(target=verdict, args=(folder, f"{plan}, seed {args.seed}"))
    judging.start()
    judging.join()
    if judging.exitcode and not args.keep:
        print("The record is in", folder, flush=True)
    elif not args.keep:
        shutil.rmtree(folder)
    return not judging.exitcode


def verdict(folder: Path, name: str) -> None:
    os.nice(10)
    well, figure = judge(folder)
    print(f"{'PASS' if well else 'FAIL'} ({name}): {figure}", flush=True)
    sys.exit(0 if well else 1)


def main() -> int:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    parser.add_argument("binary", type=Path, help="or the folder of a record, to judge it again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--plan", choices=PLANS, default="quick")
    parser.add_argument("--devices", type=int, default=510, help="my own; at least 500")
    parser.add_argument("--background", type=int, default=2500, help="devices of the product's simulator")
    parser.add_argument("--keep", type=Path, help="a folder for the record, which is otherwise kept only on failure")
    args = parser.parse_args()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit(2))
    wire.check_vectors()
    if args.binary.is_dir():
        verdict(args.binary.resolve(), "judged again")
    return 0 if run(args, args.plan) else 1


if __name__ == "__main__":
    sys.exit(main())
