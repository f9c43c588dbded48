"""Cluster time never retreats, and a stepped wall clock changes nothing while any other clock has run on."""

from collections.abc import Iterator
from itertools import pairwise
from statistics import median
from typing import NamedTuple

from .case import Case
from .health import GRACE
from .played import micros
from .record import SECOND, WINDOW, Record, group, seconds


class Outage(NamedTuple):
    """Every server was without power from `start_us` until `end_us`, and no device kept its time through that."""

    start_us: int
    end_us: int
    step_us: int
    """How far the coordinators' median wall clock moved meanwhile."""


def wall_step_us(record: Record, start_us: int, end_us: int) -> int:
    steps = [0] * record.run["cluster"]["coordinators"]
    for entry in record.scenario.get("fault", []):
        at_us, until_us = micros(entry, "at"), micros(entry, "until")
        moved = micros(entry, "step_s", 0) * ((at_us <= end_us < until_us) - (at_us <= start_us < until_us))
        for number in range(len(steps)):
            steps[number] += moved * (entry.get("node") in ("all", "coordinator:all", f"coordinator:{number}"))
    return int(median(steps))


def outages(case: Case) -> list[Outage]:
    record, found = case.record, list[Outage]()
    fleet = sum(part["devices"] for part in record.parts)
    nodes = [f"{role[:-1]}:{number}" for role, count in record.run["cluster"].items() for number in range(count)]
    for start, end, moment in case.health.periods:
        if all(moment.under(node, "kill", "stop") for node in nodes):
            off = (f for f in record.faults if f.do == "off" and f.at_us < end + GRACE and start < f.until_us + GRACE)
            if sum(f.devices for f in off) >= fleet:
                since = found.pop().start_us if found and found[-1].end_us == start else start
                found.append(Outage(since, end, wall_step_us(record, since, end)))
    return found


def steady_cluster_time(case: Case) -> Iterator[str]:
    """Devices date their readings by it, so their windows start 200 ms apart unless it leaps.

    After an outage only wall clocks are left. Time may then be off by their step, and by no more.
    """
    blind = outages(case)
    for feeder, windows in group(case.record.windows, lambda w: w.feeder).items():
        for a, b in pairwise(sorted(windows)):
            passed = b.start_us - a.start_us
            leap = (b.window - a.window) * WINDOW - passed
            steps = [o.step_us for o in blind if a.start_us < o.end_us + GRACE and o.start_us - GRACE < b.start_us]
            least = max(sum(step for step in steps if step < 0), min(WINDOW - passed, 0))
            most, error = sum(step for step in steps if step > 0), SECOND // 2 + abs(passed) // 500
            if not least - error <= leap <= most + error:
                yield f"feeder {feeder}: cluster time leaps by {seconds(leap)} after window {a.window}"
