"""Disks that fail reads for a moment, or die, under processes that live."""

import contextlib
import time
from signal import SIGSTOP

from ..cluster import Stuck
from ..operating import Operator
from ..world import MINE
from .choice import victim


def supervise(o: Operator, seconds: int) -> None:
    for _ in range(seconds):
        time.sleep(1)
        o.c.restart_exited()


def history(o: Operator, start: int, end: int) -> set[tuple[object, ...]]:
    """What can't be counted again: the commands and megawatts of my regions."""
    found: set[tuple[object, ...]] = set()
    for region in MINE:
        span = f"from={start}&to={end}"
        commands = o.c.get(f"/v1/commands?region={region}&{span}") or {"commands": []}
        found |= {(region, c["epoch"], c["seq"]) for c in commands["commands"]}
        windows = o.c.get(f"/v1/regions/windows?ids={region}&{span}") or {"windows": []}
        found |= {(region, w["window_start"]) for w in windows["windows"] if w["asked_w"] is not None}
    return found


def read_errors(o: Operator, role: str) -> None:
    """For 3 s, every disk of a role fails its reads, while readers ask for the past"""
    mends = [o.c.ail(node, "unreadable") for node in o.c.nodes(role)]
    supervise(o, 3)
    o.during(0, *mends)
    supervise(o, 2)


def read_errors_at_start(o: Operator, role: str) -> None:
    """After a power cut of all, one disk of a role is gone, and the others fail their reads for 3 s"""
    end = o.shared.ms() // 1000 * 1000
    time.sleep(14)  # Aggregators write their history by spans.
    before = o.c.wait("some history", lambda: history(o, end - 8000, end))
    gone = victim(o, role)
    ailing, everyone = [node for node in o.c.nodes(role) if node != gone], o.c.nodes()
    with o.outage():
        o.c.signal(SIGSTOP, *everyone)
        o.c.kill(*everyone, power=True)
        o.c.replace_disk(gone)
        mends = [o.c.ail(node, "unreadable") for node in ailing]
        o.c.start(*everyone)
        supervise(o, 3)
        o.during(0, *mends)
        supervise(o, 2)
    o.settle()
    with contextlib.suppress(Stuck):
        o.c.wait("the history is back", lambda: before <= history(o, end - 8000, end), 40)
    lacking = before - history(o, end - 8000, end)
    o.c.fact("history", not lacking, f"{len(lacking)} of {len(before)} commands and megawatts before {end} are gone")


def dead_disk(o: Operator, role: str) -> None:
    """A disk dies, and its process lives. Once all has two other copies, the disk is replaced"""
    node = victim(o, role)
    mend = o.c.ail(node, "dead")
    supervise(o, 10)
    o.c.dead_disks.add(node)
    o.c.changes += 2  # So every claim of two copies is looked into again.
    try:
        o.set_limit()

        def repaired() -> bool:
            o.c.restart_exited()
            return bool((status := o.c.get("/v1/status")) and not status["one_copy"])

        o.c.wait("two copies of all", repaired)
        supervise(o, 3)
    finally:
        o.c.changes += 2
        mend()
        supervise(o, 1)
        o.kill(node, disk="empty")()
        o.c.dead_disks.remove(node)
