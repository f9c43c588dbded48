"""A gateway's main thread gets no core for 1.2 s, while the rest of its process runs.

It is only behind, so it must keep its feeders. In the control the thread is let go at once.
"""

import ctypes
import os
import time

from harness import Deployment

from ..case import Stage, Wrong, case, need, verdict

DETACH, SEIZE, INTERRUPT = 17, 0x4206, 0x4207


def ptrace(request: int, thread: int) -> None:
    need(ctypes.CDLL(None).ptrace(request, thread, None, None) == 0, "the thread could not be held")


@case
def starved_gateway_taken_for_dead(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [10] * 6)
    cluster.start()
    cluster.wait_until_healthy()
    log, main_thread = cluster.log_of("coordinator:0"), cluster.running["gateway:0"].pid
    before = len(log.read_text())
    ptrace(SEIZE, main_thread)
    ptrace(INTERRUPT, main_thread)
    os.waitpid(main_thread, 0)
    time.sleep(0 if stage.control else 1.2)
    ptrace(DETACH, main_thread)
    cluster.wait_until_healthy()
    deaths = log.read_text()[before:].count("node=gateway:0 state=Down")
    return verdict(deaths == 0, f"times that it was taken for down: {deaths}")
