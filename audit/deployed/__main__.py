"""PYTHONPATH=audit:examples python3 -m deployed BINARY OUT

Runs the clients, keeps what they sent and got in OUT, and exits 0 if it keeps the promises.
"""

import argparse
import sys
from pathlib import Path

from clients.verdict import judge

from .checks import CHECKS, History
from .doctors import self_test
from .play import play

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("binary", type=Path)
parser.add_argument("out", type=Path, help="a new folder")
parser.add_argument("--seed", type=int, default=1, help="orders the faults")
parser.add_argument("--rounds", type=int, default=1, help="of all faults; 6 outlast the horizon, and so see sealing")
# Gains a verdict without a run; the saving was not measured. Off, since it needs a record. Turn it on after
# changing a check. See journal/audit.md.
parser.add_argument("--check-only", action="store_true", help="check what an earlier run left in OUT")
# Gains proof that each check can fail; its cost was not measured. Off, since it says nothing of the cluster. Turn
# it on after changing a check. See journal/audit.md.
parser.add_argument("--self-test", action="store_true", help="break each promise in that, and catch it")
arguments = parser.parse_args()
if arguments.self_test:
    sys.exit(self_test(arguments.out))
if not arguments.check_only:
    arguments.out.mkdir(parents=True)
    play(arguments.binary.resolve(), arguments.out.resolve(), arguments.seed, arguments.rounds)
sys.exit(judge(History(arguments.out), CHECKS))
