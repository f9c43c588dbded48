"""What docs/internals/control.md promises of the commands themselves."""

from collections.abc import Iterator
from dataclasses import replace

from .case import Case
from .fenced import name
from .health import overlaps
from .record import MS, NEVER, SECOND, WINDOW, Fault, group, seconds
from .rows import Command

LARGE_FEEDER = 100
"""A smaller one can reach its limit by the chance of its devices' classes."""


def recent_frequencies(case: Case, lookback_us: int) -> Iterator[tuple[Command, float, float]]:
    """Each command, with the lowest and highest true frequency of the time before it was issued."""
    for c in case.record.commands:
        earliest, latest = case.issued_us(c)
        yield c, *case.frequency_range(c.region, earliest - lookback_us - case.record.meter_delay_us, latest + MS)


def no_false_activation(case: Case) -> Iterator[str]:
    for c, low, high in recent_frequencies(case, 300 * MS):
        quiet_hz = (case.record.run["laws"][c.region]["deadband_mhz"] - 10) / 1000 + 1e-9
        if c.activation and 50 - quiet_hz <= low and high <= 50 + quiet_hz:
            yield f"{name(c)}: activation {c.activation} at {seconds(c.received_us)}, on a quiet grid"


def follows_the_droop(case: Case) -> Iterator[str]:
    """Lying meters shift a median by a few mHz, so 20 mHz are allowed. Asking nothing is safe after a shortage."""
    starved = case.void and case.stall_us > 270 * MS  # A simulator that stalls for so long blinds the controllers.
    for c, low, high in recent_frequencies(case, SECOND):
        if not c.activation and (starved or overlaps(case.shortages[c.region], c.received_us, c.received_us)):
            continue
        if not case.law(c.region, high + 0.02) - 1 <= c.activation <= case.law(c.region, low - 0.02) + 1:
            grid = f"{low:.3f} to {high:.3f} Hz"
            yield f"{name(c)}: activation {c.activation} at {seconds(c.received_us)}, for {grid}"


def no_needless_order(case: Case) -> Iterator[str]:
    """Only an overload makes a device's order differ from the activation on a quiet grid, or oppose it."""
    record = case.record
    loaded = min((fault.at_us for fault in record.faults if fault.do == "overload"), default=NEVER)
    for e in record.events if "mix" not in record.scenario["fleet"] else []:
        needless = e.order and (e.order * (e.activation or 0) <= 0)
        if needless and e.at_us < loaded and record.run["feeders"][e.feeder]["devices"] >= LARGE_FEEDER:
            yield f"feeder {e.feeder}, seat {e.seat}: order {e.order} for {e.activation} at {seconds(e.at_us)}"


def only_slows_telemetry(fault: Fault) -> bool:
    sides = (side for side in (fault.nodes, fault.peers) if side)
    return 0 < fault.delay_us <= SECOND and any(all(name.startswith("gateway") for name in side) for side in sides)


def feeder_limits_hold(case: Case) -> Iterator[str]:
    """A feeder may be over its limit for 2 s, and for longer only with its batteries giving all they can."""
    if any(map(only_slows_telemetry, case.record.faults)):  # Telemetry may be delayed by design.
        case = Case(replace(case.record, faults=[f for f in case.record.faults if not only_slows_telemetry(f)]))
    record, no_loads = case.record, case.health.without_loads
    limits = [1.02 * feeder["limit_w"] for feeder in record.run["feeders"]]
    streaks: dict[tuple[int, int], int] = {}
    for (feeder, window), parts in sorted(group(record.lead_in + record.windows, lambda w: w[:2]).items()):
        load = sum(part.load_w for part in parts)
        if abs(load) <= limits[feeder]:
            continue
        helping = sum(part.batteries_full_up if load > 0 else part.batteries_full_down for part in parts)
        if helping >= 0.9 * sum(part.batteries for part in parts):
            continue
        at_us = parts[0].start_us
        excused = overlaps(no_loads + case.shortages[record.region_of(feeder)], at_us, at_us)
        streaks[feeder, window] = streak = 0 if excused else streaks.get((feeder, window - 1), 0) + 1
        if streak == 2 * SECOND // WINDOW + 1:
            yield f"feeder {feeder}: at {seconds(at_us)}, over its limit for 2 s with batteries to spare"
