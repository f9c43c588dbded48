"""Enrolments, reboots and twins."""

import time
from collections.abc import Callable

from ..operating import Operator
from ..world import DEAF, MUTE, OFF, OFFLINE, ON
from .choice import victim


def churn(o: Operator) -> Callable[[], None]:
    """A job that enrols, moves, revokes and reinstates devices. It moves each one only once."""
    new = [n for n, (_, kind) in enumerate(o.units) if kind == "new"]
    revoked: list[int] = []

    def job() -> None:
        rows: list[tuple[int, str, int | None]] = []
        if revoked and o.rng.random() < 0.5:
            rows.append((unit := revoked.pop(0), "reinstate", o.elsewhere(unit)))
        if new:
            o.switch(ON, unit := new.pop())
            rows.append((unit, "enrol", o.elsewhere(unit)))
        if o.spare and o.rng.random() < 0.7:
            rows.append((unit := o.spare.pop(), "move", o.elsewhere(unit)))
        if o.spare and o.rng.random() < 0.5:
            rows.append((unit := o.spare.pop(), "revoke", None))
            revoked.append(unit)
        if rows:
            o.enrol(*rows)

    return job


def reboot_devices(o: Operator) -> None:
    """Some devices reboot, and others lose their link for 8 s, while a gateway dies"""
    which = [o.spare.pop() for _ in range(6)]
    o.switch(OFF, *which[:3])
    o.switch(OFFLINE, *which[3:])
    restart = o.kill(victim(o, "gateway"))
    o.during(0.5, lambda: o.switch(ON, *which[:3]))
    o.during(7.5, restart, lambda: o.switch(ON, *which[3:]))


def move(o: Operator, how: str) -> None:
    """Move three devices"""
    which = [o.spare.pop() for _ in range(3)]
    if "offline" in how:
        o.switch(OFFLINE, *which)
    o.enrol(*((unit, "move", o.elsewhere(unit)) for unit in which))
    if how == "and reboot them":
        o.switch(OFF, *which)
        time.sleep(0.3)
    elif "twice" in how or "revoke" in how:
        time.sleep(3 if "offline" in how else 0.3)
        o.enrol(*((unit, "revoke", None) if "revoke" in how else (unit, "move", o.elsewhere(unit)) for unit in which))
    time.sleep(4 * ("offline" in how))
    o.switch(ON, *which)
    time.sleep(8)


def enrol_unheard(o: Operator, action: str, deaf: bool) -> None:
    """Change three devices' enrolment while their gateway hears no coordinator, and perhaps they hear no ack"""
    feeder, owner, _ = o.pair(o.feeder[o.units[o.spare[-1]][0]])
    which = [unit for unit in o.spare if o.feeder[o.units[unit][0]] == feeder][:3]
    o.spare = [unit for unit in o.spare if unit not in which]
    mend = o.c.cut([owner], o.c.nodes("coordinator"), "in")
    o.enrol(*((unit, action, o.elsewhere(unit) if action == "move" else None) for unit in which))
    time.sleep(1.5)
    o.switch(DEAF if deaf else ON, *which)
    o.during(4, mend)
    o.during(2, lambda: o.switch(ON, *which))
    time.sleep(6)


def twin(o: Operator, how: str) -> None:
    """A second device with the id of a running one"""
    unit = next(n for n, (_, kind) in enumerate(o.units) if kind == "twin" and n not in o.touched)
    o.switch(MUTE, unit)
    time.sleep(4)
    o.switch(ON if "live" in how else OFFLINE, unit)
    time.sleep(3)
    if "gateway" in how:
        o.during(2, o.kill(o.pair(o.feeder[o.units[unit][0]])[1]))
    o.switch(MUTE, unit)
    time.sleep(6)
    o.switch(OFF, unit)
