"""PYTHONPATH=audit:examples python3 -m clients BINARY OUT

Runs the clients, keeps what they sent and got in OUT, and exits 0 if it keeps the promises.
"""

import argparse
import sys
from pathlib import Path

from .checks import CHECKS, History
from .play import play
from .verdict import judge

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("binary", type=Path)
parser.add_argument("out", type=Path, help="a new folder")
parser.add_argument("--seed", type=int, default=1, help="orders the faults")
# Gains a verdict without a run; the saving was not measured. Off, since it needs a record. Turn it on after
# changing a check. See journal/audit.md.
parser.add_argument("--check-only", action="store_true", help="check what an earlier run left in OUT")
arguments = parser.parse_args()
if not arguments.check_only:
    arguments.out.mkdir(parents=True)
    play(arguments.binary.resolve(), arguments.out, arguments.seed)
sys.exit(judge(History(arguments.out), CHECKS))
