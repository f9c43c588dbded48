"""Promise 3: truthful."""

from collections.abc import Iterator
from itertools import pairwise
from math import isclose

from .case import Case
from .health import HALTS, overlaps
from .record import NEVER, SECOND, WINDOW, group, seconds
from .rows import Published

PUBLISHED_WITHIN = 2 * SECOND


def name(p: Published) -> str:
    whose = f"region {p.region}" if p.feeder is None else f"feeder {p.feeder}"
    return f"{whose}, window {p.window}, from aggregator {p.aggregator} at {seconds(p.at_us)}"


def true_totals(case: Case) -> Iterator[str]:
    settled = case.health.at(case.record.ended_us).aggregators()
    for p, facts in case.aggregates:
        stated = p.readings, p.watt_eighths, p.frequency_sum_mhz
        mean_hz = p.frequency_sum_mhz / p.readings / 1000 if p.readings else 0
        if p.readings > facts.most.readings or (p.readings == facts.most.readings and stated != facts.most[:3]):
            yield f"{name(p)}: states {stated}, but storage has {facts.most[:3]}"
        elif not 40_000 * p.readings <= p.frequency_sum_mhz <= 60_000 * p.readings or (
            abs(p.watt_eighths) > 8_000_000 * p.readings
        ):
            yield f"{name(p)}: no valid readings add up to {stated}"
        elif not isclose(p.power_w, p.watt_eighths / 8) or not isclose(p.frequency_hz or 0, mean_hz):
            yield f"{name(p)}: {p.power_w} W and {p.frequency_hz} Hz don't follow from its sums {stated}"
        elif p.afterwards and p.readings < facts.acked and (not p.stale or f"aggregator:{p.aggregator}" in settled):
            yield f"{name(p)}: counts {p.readings} readings after the run, but {facts.acked} were acked"


def true_coverage(case: Case) -> Iterator[str]:
    for p, facts in case.aggregates:
        # Each reading that a revision lacks can take away one device, and a device has at most 8 in a window.
        uncounted = max(0, facts.most.readings - p.readings)
        least = max(-(-p.readings // 8), facts.devices - uncounted if facts.exact else 0)
        share = p.devices / facts.enrolled if facts.enrolled else 0
        if p.enrolled != facts.enrolled:
            yield f"{name(p)}: states {p.enrolled} enrolled devices, not {facts.enrolled}"
        elif not least <= p.devices <= min(facts.devices, p.readings, facts.enrolled):
            yield f"{name(p)}: counts {p.devices} devices in {p.readings} readings; storage has {facts.devices}"
        elif not share - 2e-6 <= p.coverage <= share:
            yield f"{name(p)}: states coverage {p.coverage} for {p.devices} of {facts.enrolled}"


def marked_partial(case: Case) -> Iterator[str]:
    for p in case.record.published:
        if p.partial != (p.devices * 10 < p.enrolled * 9 or not p.enrolled):
            yield f"{name(p)}: partial is {p.partial} with {p.devices} of {p.enrolled} devices"


def revisions_rise(case: Case) -> Iterator[str]:
    """Only an aggregator that has lost its disk may know less than before, and must then say that it is stale."""
    restarts = [(f.at_us, node) for f in case.record.faults if f.damaged for node in f.nodes]
    for published in (answers for answers in case.series.values() if len(answers) > 1):
        for aggregator, answers in group(sorted(published), lambda p: p.aggregator).items():
            best = answers[0]
            for p in answers:
                if p.readings >= best.readings:
                    best = p
                elif p.at_us > best.at_us:
                    since = [node for at_us, node in restarts if best.at_us - SECOND <= at_us <= p.at_us]
                    if not (p.stale and f"aggregator:{aggregator}" in since):
                        yield f"{name(p)}: revision {p.readings} follows {best.readings}"


def steady_cluster_time(case: Case) -> Iterator[str]:
    """Devices date their readings by it, so their windows start 200 ms apart unless it leaps."""
    blind = case.health.blind_steps
    for feeder, windows in group(case.record.windows, lambda w: w.feeder).items():
        for a, b in pairwise(sorted(windows)):
            leap = (b.window - a.window) * WINDOW - (b.start_us - a.start_us)
            if blind and a.start_us < b.start_us and overlaps(blind, a.start_us, b.start_us):
                continue
            if abs(leap) > SECOND // 2 + abs(b.start_us - a.start_us) // 500:
                yield f"feeder {feeder}: cluster time leaps by {seconds(leap)} after window {a.window}"


def every_window_published(case: Case) -> Iterator[str]:
    record, found = case.record, case.series
    excused = list(case.health.without_aggregator)
    halts = [(f.at_us, f.at_us) for f in record.faults if f.do in HALTS and any("aggregator" in n for n in f.nodes)]
    can_answer = not overlaps(excused, record.ended_us, NEVER)
    excused += case.health.untimed
    by_window = group((w for w in record.windows if 0 <= w.start_us < record.duration_us), lambda w: w.window)
    if not by_window:
        return
    owners = [(region, feeder) for region in case.regions for feeder in (None, *record.feeders_of(region))]
    first = min(by_window)
    for window in range(first, min(max(by_window), first + record.duration_us // WINDOW + 10) + 1):
        start = by_window[window][0].start_us if window in by_window else None
        end = (by_window[first][0].start_us + (window - first) * WINDOW if start is None else start) + WINDOW
        for region in case.regions:
            times = [p.at_us for p in found.get((region, None, window), []) if not p.afterwards]
            due = end + PUBLISHED_WITHIN + case.stall_us * case.void
            due += PUBLISHED_WITHIN * overlaps(halts, end - PUBLISHED_WITHIN, due)
            if min(times, default=NEVER) > due and not overlaps(excused, end, due):
                when = f"at {seconds(min(times))}" if times else "not during the run"
                yield f"region {region}, window {window}: ended at {seconds(end)}, and was published {when}"
        for region, feeder in owners if can_answer else []:
            if not any(p.afterwards for p in found.get((region, feeder, window), [])):
                yield f"region {region}, feeder {feeder}, window {window}: not published after the run"
