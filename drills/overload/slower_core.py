"""Leaves the gateways only a share of their core, so that a smaller fleet and fewer other cores can overload them."""

import multiprocessing
import os
import time


def take_core(share: float) -> None:
    """Uses this share of the gateways' core, in slices so short that it just looks like a slower one."""
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    while True:
        began, used = time.monotonic(), time.thread_time()
        time.sleep(0.001)
        for _ in range(10_000):
            if time.thread_time() - used >= share * (time.monotonic() - began):
                break


def leave_share(share: float) -> None:
    """Until the program ends. It takes a process with real-time priority, which needs root."""
    if not 0.2 <= share <= 1:
        raise SystemExit("SHARE must be from 0.2 to 1")
    if share < 1:
        taker = multiprocessing.Process(target=take_core, args=(1 - share,), daemon=True)
        taker.start()
        os.sched_setscheduler(taker.pid or 0, os.SCHED_FIFO, os.sched_param(1))
