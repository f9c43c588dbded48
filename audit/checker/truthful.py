"""Promise 3: truthful."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from math import isclose

from .case import Case
from .clocks import outages
from .health import GRACE, HALTS, Span, overlaps
from .record import NEVER, SECOND, WINDOW, Record, group, seconds
from .rows import Published

HORIZON = 600 * SECOND
SETTLING = 3 * SECOND
PUBLISHED_WITHIN = SECOND
"""A window settles within 900 ms of its end, and then has to reach the reader."""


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


def counts_only_saved(case: Case) -> Iterator[str]:
    """An answer that counts all of a window's readings comes after their second fsync, if its time has survived."""
    record = case.record
    if not all(disk.witnessed for disk in record.disks):
        return
    wipes = (f.until_us for f in record.faults if f.damaged and any(node.startswith("gateway") for node in f.nodes))
    wiped_us = max(wipes, default=-NEVER)
    for p, facts in case.aggregates:
        whole = facts.exact and p.readings == facts.most.readings
        if whole and wiped_us < facts.start_us and p.at_us < facts.synced_us - case.clock_error_us:
            yield f"{name(p)}: counts a reading that was fsynced twice only at {seconds(facts.synced_us)}"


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
    """It goes by the time that readings cover. One that is left out of a counted device is of half a window at most."""
    has_fast_meters = any(fault.do == "rate" for fault in case.record.faults)
    for p, facts in case.aggregates:
        uncounted = max(0, facts.most.readings - p.readings)
        of_counted = 4 * max(0, uncounted - (facts.devices - p.devices))
        if has_fast_meters and not facts.exact and facts.most.readings > p.devices:
            of_counted = 7 * p.devices
        # Each counted reading covers an eighth at least.
        at_most = min(facts.uncovered + of_counted, max(0, 8 * p.devices - p.readings))
        uncovered = 0 if uncounted else facts.uncovered, at_most
        if all(p.partial != ((8 * p.devices - it) * 10 < 8 * p.enrolled * 9 or not p.enrolled) for it in uncovered):
            yield f"{name(p)}: partial is {p.partial} with {p.devices} of {p.enrolled} devices"


def revisions_rise(case: Case) -> Iterator[str]:
    """An aggregator may know less only if it lost its disk and two gateways are bad, and must say that it is stale."""
    faults = case.record.faults
    restarts = [(f.at_us, node) for f in faults if f.damaged for node in f.nodes]

    def copies_are_bad(at_us: int) -> bool:
        bad = (f for f in faults if f.at_us <= at_us and (f.damaged or at_us < f.until_us + GRACE))
        named = [name for f in bad for name in f.nodes + f.peers]
        return "gateway" in named or len({name for name in named if name.startswith("gateway")}) >= 2

    for published in (answers for answers in case.series.values() if len(answers) > 1):
        for aggregator, answers in group(sorted(published), lambda p: p.aggregator).items():
            best = answers[0]
            for p in answers:
                if p.readings >= best.readings:
                    best = p
                elif p.at_us > best.at_us:
                    since = [node for at_us, node in restarts if best.at_us - SECOND <= at_us <= p.at_us]
                    if not (p.stale and f"aggregator:{aggregator}" in since and copies_are_bad(p.at_us)):
                        yield f"{name(p)}: revision {p.readings} follows {best.readings}"


def final_never_changes(case: Case) -> Iterator[str]:
    """A final window has every acked reading. It is the same wherever it is final, and stays final."""

    def content(p: Published) -> tuple[object, ...]:
        return p.final, p.readings, p.devices, p.enrolled, p.watt_eighths, p.frequency_sum_mhz, p.median_hz

    for p, facts in case.aggregates:
        if p.final and not p.stale and p.readings < facts.acked:
            yield f"{name(p)}: final with {p.readings} readings, but {facts.acked} were acked"
    for answers in case.series.values():
        if first := min((p for p in answers if p.final), key=lambda p: p.at_us, default=None):
            for p in answers:
                follows = p.aggregator == first.aggregator and p.at_us > first.at_us and not p.stale
                if (p.final or follows) and content(p) != content(first):
                    yield f"{name(p)}: {content(p)} follows the final {content(first)}"


def causes_of_doubt(case: Case) -> list[Span]:
    """The start, the servers' faults, and the times with too little left. A halt for good ends when it starts."""
    spans = [(-NEVER, 0)]
    for f in (fault for fault in case.record.faults if fault.nodes):
        spans.append((f.at_us, f.at_us if f.until_us == NEVER and f.do in (*HALTS, "clock") else f.until_us))
    restored = group((f for f in case.record.faults if f.disk == "old"), lambda f: f.at_us // SECOND).values()
    for faults in restored:
        if (
            2 * sum(n.startswith("coordinator") for f in faults for n in f.nodes)
            > case.record.run["cluster"]["coordinators"]
        ):
            spans.append((faults[0].at_us, NEVER))
    return spans + [(start, end) for start, end, m in case.health.periods if not (m.can_save() and m.aggregators())]


def unvouched(case: Case) -> list[Span]:
    """The time around a gateway's restart, if another one went for good then. Nobody can vouch for that log's end."""
    struck = [f for f in case.record.faults if f.do in HALTS and any(n.startswith("gateway") for n in f.nodes)]
    spans = [(f.at_us - 6 * SECOND, f.until_us + 5 * SECOND) for f in struck if f.until_us < NEVER and f.do != "pause"]
    return [span for span in spans if any(f.until_us == NEVER and overlaps([span], f.at_us, f.at_us) for f in struck)]


def stale_ends(case: Case) -> Iterator[str]:
    """A mark is no fix, so it must end within 3 s of its cause."""
    causes, doubted = causes_of_doubt(case), unvouched(case)
    starts = sorted({w.window: w.start_us for w in case.record.windows}.items())
    for p in (p for p in case.record.published if p.stale):
        if not overlaps(causes, p.at_us - SETTLING - case.stall_us * case.void, p.at_us):
            # A window in which nothing was sampled lies somewhere between its neighbours.
            at = bisect_left(starts, (p.window,))
            around = [start_us for _, start_us in starts[max(0, at - 1) : at + 1]]
            if p.devices == p.enrolled or not (around and overlaps(doubted, around[0], around[-1])):
                yield f"{name(p)}: stale, over 3 s after any fault"


def window_ends(record: Record) -> Iterator[tuple[int, int]]:
    """Each window of the run, and when it ended. A silence is counted back from its end, in case time leapt in it."""
    starts = sorted({w.window: w.start_us for w in record.windows if 0 <= w.start_us < record.duration_us}.items())
    for (before, before_us), (window, start_us) in pairwise(starts[:1] + starts):
        for back in range(max(1, min(window - before, round((start_us - before_us) / WINDOW)))):
            yield window - back, start_us + (1 - back) * WINDOW


def every_window_published(case: Case) -> Iterator[str]:
    record, found = case.record, case.series
    excused = list(case.health.without_aggregator)
    can_answer = not overlaps(excused, record.ended_us, NEVER)
    excused += case.health.untimed
    owners = [(region, feeder) for region in case.regions for feeder in (None, *record.feeders_of(region))]
    # After an outage that seems to outlast the horizon, a region's windows that it cut short unsaved are left out.
    lost = [(o.start_us - SECOND, o.start_us + WINDOW) for o in outages(case) if o.step_us > HORIZON]
    region_of = {feeder: region for region, feeder in owners}
    saved = {(region_of[row.feeder], row.window) for row in record.stored}
    for window, end in window_ends(record):
        owed = [region for region in case.regions if (region, window) in saved or not overlaps(lost, end, end)]
        for region in owed:
            times = [p.at_us for p in found.get((region, None, window), []) if not p.afterwards]
            due = end + PUBLISHED_WITHIN + case.stall_us * case.void
            if min(times, default=NEVER) > due and not overlaps(excused, end, due):
                when = f"at {seconds(min(times))}" if times else "not during the run"
                yield f"region {region}, window {window}: ended at {seconds(end)}, and was published {when}"
        for region, feeder in owners if can_answer else []:
            if region in owed and not any(p.afterwards for p in found.get((region, feeder, window), [])):
                yield f"region {region}, feeder {feeder}, window {window}: not published after the run"
