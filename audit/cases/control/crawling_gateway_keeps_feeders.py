"""The main thread of a feeder's owner hangs for 2.5 s at a time, and runs for 10 ms between. The others are idle.

The feeder must move and stay away, so that acks go on. In the control the whole process stands still in the same way.
"""

import ctypes
import os
import time
from signal import SIGCONT, SIGSTOP

from harness.readings import pair

from ..case import Stage, Wrong, need, timed_case, verdict

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ROUNDS = 10


def trace(request: int, thread: int) -> None:
    need(ctypes.CDLL(None).ptrace(request, thread, None, None) == 0, "ptrace is refused")


@timed_case
def crawling_gateway_keeps_feeders(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    owner = pair(cluster)[0]
    pid, acked = cluster.running[owner].pid, []
    for _ in range(ROUNDS):
        if stage.control:
            os.kill(pid, SIGSTOP)
        else:
            trace(PTRACE_SEIZE, pid)
            trace(PTRACE_INTERRUPT, pid)
        time.sleep(0.5)
        acked.append(fleet.acked_within(2))
        if stage.control:
            os.kill(pid, SIGCONT)
        else:
            trace(PTRACE_DETACH, pid)
        time.sleep(0.01)
    return verdict(
        acked.count(20) >= ROUNDS - 2,
        f"in each hang of {owner}, so many of 20 devices got an ack: {acked}; the owner is now {pair(cluster)[0]}",
    )
