"""Runs many units in one process."""

import gc
import heapq
import select
from pathlib import Path
from typing import Any

from .unit import Logs, Unit
from .world import DRAIN, MS, SECOND, STOP, Grid, Shared, now


def drive(keys: dict[int, dict[str, Any]], ip: str, seed: int, grid: Grid, folder: Path, shared: Shared) -> None:
    """One process of units. It ends on STOP, or on DRAIN once every reading has a verdict."""
    logs, mode = Logs(folder, min(keys)), shared.mode
    units = {u.socket.fileno(): u for u in (Unit(n, k, ip, seed, grid, shared, logs) for n, k in keys.items())}
    poll = select.epoll()
    for fd in units:
        poll.register(fd, select.EPOLLIN)
    due = [(now() + n * MS // 2, fd) for n, fd in enumerate(units)]
    gc.disable()
    while mode.value != STOP and (mode.value != DRAIN or any(u.pending and not u.disowned for u in units.values())):
        for fd, _ in poll.poll(max(0, due[0][0] - now()) / SECOND):
            units[fd].receive()
        if (t := now()) > due[0][0] + 25 * MS:
            logs.lag(f"{due[0][0]},{t}\n")
        for _ in range(50):
            if due[0][0] > (t := now()):
                break
            heapq.heapreplace(due, (max(t, units[due[0][1]].tick(t, mode.value)), due[0][1]))
    for file in logs.files:
        file.close()
