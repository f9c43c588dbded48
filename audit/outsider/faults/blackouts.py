"""Power cuts of all servers."""

import time

from ..network import NODES
from ..operating import Operator


def blackout(o: Operator, devices: bool = False, leap_s: int = 0) -> None:
    """All servers lose power, and all that they had not fsynced"""
    with o.blackout(seconds=o.rng.choice((0, 3)), devices=devices, leap_s=leap_s):
        pass


def holder_away(o: Operator, disk: str, leap_s: int = 0, waits: bool = False) -> None:
    """After a power cut of all, one holder of a feeder has a bad disk, and the other stays away"""
    if leap_s:
        o.align(4400)  # So the power is cut early in a span.
    feeder, *pair = o.pair()
    damaged, away = o.rng.sample(pair, 2)
    lengths = o.c.log_lengths(damaged)
    time.sleep(6)
    end = o.shared.ms() // 1000 * 1000 + 1000
    absent = [away, damaged] if disk == "away too" else [away]
    with o.blackout(*absent, leap_s=leap_s):
        if disk == "lost its last 6 s":
            o.c.tear(damaged, lengths)
        elif disk in ("old", "empty"):
            o.c.replace_disk(damaged, old=disk == "old")
            if not waits:  # Without the operator's file, the gateway gets no work until its partner is back.
                o.c.use_disk(damaged)
    for _ in range(6 if leap_s else 2):
        time.sleep(4)
        o.sweep(10, feeder, end)
    o.export(6, end - 2000)
    o.c.start(*absent)
    o.settle()
    time.sleep(2)
    o.sweep(10, feeder, end)


def split_pair(o: Operator) -> None:
    """Cut a feeder's owner off, then its copy, but not from each other; both then miss an 11-minute power cut's end"""
    o.align(5800)  # The two then go on acking for more than a whole span after they are replaced.
    feeder, owner, copy = o.pair()
    first = o.c.cut([owner], [node for node in NODES if node != copy])
    o.align(9750)
    second = o.c.cut([copy], [node for node in NODES if node != owner])
    time.sleep(4)
    o.sweep(5, feeder)
    o.align(350)  # No window of this span has settled yet.
    end = o.shared.ms() // 1000 * 1000 + 1000
    with o.blackout(owner, copy, leap_s=600):
        first()
        second()
    while o.shared.ms() < end + 680_000:
        time.sleep(5)
        o.sweep(14, feeder, end)
    o.export(14, end)
    o.c.start(owner, copy)
    o.settle()
    time.sleep(10)
