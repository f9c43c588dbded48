"""Promise 5: fail safe."""

from bisect import bisect_right
from collections.abc import Iterator

from .case import Case
from .fenced import name
from .health import overlaps
from .record import MS, NEVER, SECOND, all_readings, group, seconds
from .tally import is_traced

LEASE, SLACK, BLIND = 2 * SECOND, 50 * MS, SECOND
FOLLOWING = 4
SLOWEST_WELCOME = 400 * MS


def reverts_in_time(case: Case) -> Iterator[str]:
    for c in case.record.commands:
        held = c.last_followed_us - c.received_us
        if held > min(c.hold_ms * MS, LEASE) + SLACK:
            yield f"{name(c)}: followed {held // MS} ms after it was sent, with a hold of {c.hold_ms} ms"


def follows_only_fresh_commands(case: Case) -> Iterator[str]:
    """A traced device's own word, in its readings, against the commands that it applied in that boot."""
    record = case.record
    events = (event for event in record.events if event.event in ("applied", "off"))
    histories = group(events, lambda e: (e.feeder, e.seat))
    shares = {part["trace_one_in"] for part in record.parts}
    # A reading is dated by its device's clock, which a slow welcome puts off. `reverts_in_time` has the exact limit.
    error = SLOWEST_WELCOME + case.stall_us
    following = (reading for reading in all_readings(record) if reading.state & FOLLOWING)
    for (feeder, seat), readings in group(following, lambda r: (r.feeder, r.seat)).items():
        history = histories.get((feeder, seat), [])
        if not history and not all(is_traced(record.run["seed"], n, feeder, seat) for n in shares):
            continue
        times = [event.at_us for event in history]
        for reading in readings:
            last = bisect_right(times, reading.sampled_us - error)
            near = history[max(last - 1, 0) : bisect_right(times, reading.sampled_us + error)]
            if not any(e.event == "applied" and reading.sampled_us - e.at_us <= LEASE + error for e in near):
                when = seconds(reading.sampled_us)
                yield f"feeder {feeder}, seat {seat}: followed a command at {when}, with none in 2 s of this boot"


def blind_controller_stops(case: Case) -> Iterator[str]:
    silences = {region: case.health.silences(region) for region in case.regions}
    for c in case.record.commands:
        for start, end in silences[c.region]:
            if start + BLIND < c.received_us < end and start + BLIND < case.issued_us(c)[0]:
                yield f"{name(c)}: sent at {seconds(c.received_us)}, with no reading of its region for over 1 s"


def no_needless_reversion(case: Case) -> Iterator[str]:
    for r in case.record.reversions:
        shortages = case.shortages[case.record.region_of(r.feeder)]
        if r.owed and r.at_us >= 0 and not overlaps(shortages, r.at_us - 250 * MS, r.at_us):
            yield f"feeder {r.feeder}: {r.devices} owed devices fell to their default at {seconds(r.at_us)}"


def no_unseen_reversion(case: Case) -> Iterator[str]:
    """The same from the gaps between a traced device's commands, whether or not the simulator saw it fall."""
    record = case.record
    for (feeder, seat), history in group(record.events, lambda e: (e.feeder, e.seat)).items():
        changes = [e for e in history if e.event != "reverted"]
        owed, due = True, NEVER
        for at_us, event in [*((e.at_us, e.event) for e in changes), (record.duration_us, "end")]:
            if due < at_us:
                shortages = case.shortages[record.region_of(feeder)]
                if owed and 0 <= due < record.duration_us and not overlaps(shortages, due - 250 * MS, due):
                    yield f"feeder {feeder}, seat {seat}: owed, and without a command for 2 s at {seconds(due)}"
                due = NEVER
            owed = {"owed": True, "excused": False, "off": False}.get(event, owed)
            due = {"applied": at_us + LEASE, "off": NEVER}.get(event, due)
