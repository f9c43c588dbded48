"""Promise 4: on time."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import NamedTuple

from .case import Case
from .health import TAKEOVER, Span, overlaps
from .record import MS, NEVER, SECOND, group, seconds
from .rows import Step

DEADLINE = 100 * MS


class Wait(NamedTuple):
    us: int
    devices: int


def allowances(case: Case, region: int) -> list[Span]:
    takeovers = [(start, start + TAKEOVER) for start, _, _ in case.health.holder_faults(region)]
    return sorted(case.shortages[region] + takeovers)


def edges(case: Case, region: int) -> list[list[Step]]:
    """Each edge of the region in the order of time, with one row for each part of the fleet."""
    found: list[list[Step]] = []
    for step in sorted((s for s in case.record.steps if s.region == region), key=lambda s: s.at_us):
        if abs(case.law(region, step.after_hz) - case.law(region, step.before_hz)) < 0.5:
            continue
        if found and step.at_us - found[-1][0].at_us <= MS:
            found[-1].append(step)
        else:
            found.append([step])
    return found


def waits(case: Case) -> dict[int, list[Wait]]:
    """For each edge, in all regions together: how long its owed devices waited."""
    responses = group((r for r in case.record.responses if r.feeder is None), lambda r: r.step)
    found: dict[int, list[Wait]] = {}
    for region in case.regions:
        excuses, steps = allowances(case, region), edges(case, region)
        ends = [edge[0].at_us for edge in steps[1:]] + [case.record.duration_us]
        for edge, over_us in zip(steps, ends, strict=False):
            start = first = min((s.first_sample_us for s in edge if s.first_sample_us is not None), default=NEVER)
            for since, until in excuses:
                if since <= start + DEADLINE:
                    start = max(start, until)
            if start >= min(over_us if start > first else NEVER, case.record.duration_us):
                continue
            for step in edge:
                for r in responses.get(step.step, []):
                    waited = NEVER if r.answer == "missed" else step.at_us + r.after_us - start
                    if r.answer != "excused" or waited > DEADLINE:
                        found.setdefault(round(edge[0].at_us, -3), []).append(Wait(waited, r.devices))
    return found


def commands_on_time(case: Case) -> Iterator[str]:
    for when, found in sorted(waits(case).items()):
        owed, late = sum(w.devices for w in found), sum(w.devices for w in found if w.us > DEADLINE)
        if late * 100 > owed:
            yield f"the edge at {seconds(when)}: {late} of {owed} owed devices waited over 100 ms"


def off_the_law(case: Case, recent_us: int, error_hz: float, scored: Callable[[int, int], bool]) -> Iterator[str]:
    """If over 1% of the scored, owed device-time is on an activation that no recent frequency gave."""
    record, owed, astray = case.record, 0, Counter[tuple[int, int]]()
    for region, shifts in group(sorted(record.shifts, key=lambda s: -s.at_us), lambda s: s.region).items():
        excuses, following = allowances(case, region), Counter[int | None]()
        for now in range(0, record.duration_us, 10 * MS):
            while shifts and shifts[-1].at_us <= now:
                shift = shifts.pop()
                following[shift.activation] += shift.change
            following = +following
            if scored(region, now) and not overlaps(excuses, now - DEADLINE, now):
                low, high = case.frequency_range(region, now - recent_us - record.meter_delay_us, now)
                least, most = case.law(region, high + error_hz) - 1, case.law(region, low - error_hz) + 1
                owed += following.total()
                astray[region, now // SECOND] += sum(
                    n for activation, n in following.items() if activation is None or not least <= activation <= most
                )
    if astray.total() * 100 > owed:
        region, second = astray.most_common(1)[0][0]
        yield f"{astray.total() / owed:.2%} of device-time was off the law, most in region {region} from {second} s"


def tracks_the_grid(case: Case) -> Iterator[str]:
    yield from off_the_law(case, 150 * MS, 0.01, lambda region, now: True)


def keeps_up_with_ramps(case: Case) -> Iterator[str]:
    """Ramps, swings and recordings make no edges. While they change what the law asks, the deadline is the same."""
    record = case.record
    sizes = {r: sum(record.run["feeders"][f]["devices"] for f in record.feeders_of(r)) for r in case.regions}
    glides = group((glide for glide in record.glides if sizes[glide.region] >= 1_000), lambda glide: glide.region)

    def gliding(region: int, now: int) -> bool:
        if not any(glide.from_us <= now < glide.until_us for glide in glides.get(region, [])):
            return False
        low, high = case.frequency_range(region, now - 10 * MS, now)
        return case.law(region, low) != case.law(region, high)

    yield from off_the_law(case, DEADLINE + 2 * MS, 0.005, gliding)  # `shifts` is good to 2 ms.
