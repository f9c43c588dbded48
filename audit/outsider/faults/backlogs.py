"""Faults that strike while devices hand in their backlogs."""

import time

from ..operating import Operator
from ..world import DEAF, OFFLINE, ON, RUN, STORM, UNHEARD

AWAY_S = 14


def backlog(o: Operator, then: str) -> None:
    """A large feeder's devices get no acks for 14 s, and a fault strikes as they catch up"""
    feeder, owner, copy = o.pair()
    which = [unit for unit in o.spare if o.feeder[o.units[unit][0]] == feeder]
    everyone = [unit for unit, (device, kind) in enumerate(o.units) if kind == "own" and o.feeder.get(device) == feeder]
    o.switch(UNHEARD, *everyone)
    o.switch(DEAF, *which[:4])
    o.switch(OFFLINE, *which[4:])
    time.sleep(AWAY_S)
    o.switch(ON, *everyone)
    time.sleep(o.rng.uniform(0.7, 1.5))
    match then:
        case "the owner dies in a flood":
            o.shared.mode.value = STORM
            o.during(2, o.kill(owner, silent=True))
            o.shared.mode.value = RUN
        case "both holders die":
            o.during(1, o.kill(owner, copy, silent=True))
        case "the owner pauses":
            o.during(2, o.pause(owner))
        case "the owner restarts":
            o.c.stop(owner)
            o.c.start(owner)
        case "the copy's disk stalls":
            o.during(3, o.c.ail(copy, "stalled"))
        case "some are moved or revoked":
            moved, revoked = which[3:6], which[6:9]
            o.spare = [unit for unit in o.spare if unit not in moved + revoked]
            moves = [(unit, "move", o.elsewhere(unit)) for unit in moved]
            o.enrol(*moves, *((unit, "revoke", None) for unit in revoked))
            o.during(2, o.pause(owner))
    time.sleep(4)


FAULTS = (
    "the owner dies in a flood",
    "both holders die",
    "the owner pauses",
    "the owner restarts",
    "the copy's disk stalls",
    "some are moved or revoked",
)
