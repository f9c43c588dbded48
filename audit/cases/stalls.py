"""Holds a case up, as a busy host holds up a virtual machine. A case that gates CI must pass nonetheless."""

import contextlib
import os
import random
import time
from datetime import UTC, datetime
from pathlib import Path
from signal import SIGCONT, SIGSTOP

GAP_S = 5, 15
"""The least and the most time between two stalls."""


def stop_tree(pid: int) -> list[int]:
    """Stops a process and then its descendants. Returns them, but for those that the case itself has paused."""
    stopped, home = [], Path(f"/proc/{pid}")
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if (home / "stat").read_text().rpartition(") ")[2][0] != "T":
            os.kill(pid, SIGSTOP)
            stopped.append(pid)
            time.sleep(0.001)  # A signal that this process has just sent takes effect.
        for children in list(home.glob("task/*/children")):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                stopped += [it for child in children.read_text().split() for it in stop_tree(int(child))]
    return stopped


def go_on_in_a_stalled_child(longest_s: float) -> None:
    """Returns in a child process. The parent stalls the child and all that the child starts, and ends with it."""
    if not (child := os.fork()):
        return
    while True:
        due = time.monotonic() + random.uniform(*GAP_S)
        while time.monotonic() < due:
            if os.waitpid(child, os.WNOHANG)[0]:
                os._exit(0)
            time.sleep(0.1)
        stopped, seconds = stop_tree(child), random.uniform(longest_s / 2, longest_s)
        print(f"Stalled for {seconds:.2f} s from {datetime.now(UTC):%T.%f}", flush=True)
        time.sleep(seconds)
        for pid in reversed(stopped):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, SIGCONT)
