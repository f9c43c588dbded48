"""Promise 5: whatever it was told, a device doesn't keep pushing against its own meter."""

from bisect import bisect_right
from collections.abc import Iterator
from functools import cache
from itertools import pairwise

from .case import Case
from .played import micros, scripted_hz
from .record import MS, Json, all_readings, group, seconds

LONGEST, TICK = 300 * MS, 10 * MS
TOLERANCE_HZ, CONTRADICTION_MHZ = 0.1, 50
FOLLOWING, OVERRULING = 0x04, 0x84


def true_hz(case: Case, region: int, islands: list[Json], at_us: int) -> float | None:
    """Of a feeder that these entries make an island. None while it plays a recording or a ramp."""
    started = [entry for entry in islands if micros(entry, "at") <= at_us]
    if not started or micros(started[-1], "until") <= at_us:
        return case.frequency_range(region, at_us, at_us)[0]
    ramping = at_us < micros(started[-1], "at") + micros(started[-1], "ramp_s", 0)
    return None if ramping else scripted_hz(started, at_us)


def no_wrong_way(case: Case) -> Iterator[str]:
    """The simulator's own count for every device, and the audit's for the traced ones."""
    record = case.record
    longest = LONGEST + case.stall_us * case.void
    for w in record.wrong_ways:
        if w.lasted_us > longest + w.settling_ms * MS:
            yield f"feeder {w.feeder}, seat {w.seat}: wrong for {w.lasted_us // MS} ms from {seconds(w.from_us)}"

    grid = sorted((e for e in record.scenario.get("grid", []) if "feeders" in e), key=lambda entry: entry["at"])

    @cache
    def allowed(region: int, entries: tuple[int, ...]) -> list[tuple[float, float]]:
        course = (true_hz(case, region, [grid[n] for n in entries], at) for at in range(0, record.duration_us, TICK))
        return [
            (-1000, 1000)
            if hz is None
            else (min(0, case.law(region, hz + TOLERANCE_HZ)) - 1, max(0, case.law(region, hz - TOLERANCE_HZ)) + 1)
            for hz in course
        ]

    for (feeder, seat), acts in group(record.acts, lambda act: (act.feeder, act.seat)).items():
        bounds = allowed(record.region_of(feeder), tuple(n for n, e in enumerate(grid) if feeder in e["feeders"]))
        ends, since = [act.at_us for act in acts[1:]] + [record.duration_us], None
        for act, end_us in zip(acts, ends, strict=True):
            if not act.response or not act.honest:
                since = None
                continue
            for tick in range(max(0, -(-act.at_us // TICK)), min(-(-end_us // TICK), len(bounds))):
                if bounds[tick][0] <= act.response <= bounds[tick][1]:
                    since = None
                elif since is None:
                    since = tick
                elif 0 < (tick - since) * TICK - longest - act.settling_ms * MS <= TICK:
                    yield f"feeder {feeder}, seat {seat}: still on {act.response} at {seconds(tick * TICK)}"


def overrules_by_its_meter(case: Case) -> Iterator[str]:
    """A traced device's readings against each other: it says that it overrules if, and only if, its samples object."""
    record, margin = case.record, 100 * MS + case.stall_us
    histories = group((e for e in record.events if e.event in ("applied", "off", "reverted")), lambda e: e[1:3])
    garbling = [(f.at_us - margin, f.until_us + margin) for f in record.faults if f.do == "garble"]
    for (feeder, seat), readings in group(sorted(all_readings(record)), lambda r: (r.feeder, r.seat)).items():
        history, law = histories.get((feeder, seat), []), record.run["laws"][record.region_of(feeder)]
        times = [event.at_us for event in history]
        for a, b in pairwise(readings):
            mode = b.state & OVERRULING
            first, last = bisect_right(times, a.sampled_us - margin) - 1, bisect_right(times, b.sampled_us + margin)
            if first < 0 or not mode & FOLLOWING or b.sampled_us - a.sampled_us > 1.5 * b.interval_ms * MS:
                continue
            activations = {e.activation if e.event == "applied" else None for e in history[first:last]}
            if len(activations) != 1 or (activation := activations.pop()) is None:
                continue
            if any(start <= b.sampled_us and a.sampled_us <= end for start, end in garbling):
                continue
            # How far each sample falls short of the frequency that the command answers.
            asked = law["deadband_mhz"] + abs(activation) * (law["full_mhz"] - law["deadband_mhz"]) / 1000
            short = [asked + (r.frequency_mhz - 50_000) * (1 if activation > 0 else -1) for r in (a, b)]
            objects = [bool(activation) and mhz > CONTRADICTION_MHZ + 1 for mhz in short]
            agrees = [not activation or mhz < CONTRADICTION_MHZ - 1 for mhz in short]
            if all(objects if mode == FOLLOWING else agrees):
                said = "follows" if mode == FOLLOWING else "overrules"
                when = f"{a.frequency_mhz} and {b.frequency_mhz} mHz at {seconds(b.sampled_us)}"
                yield f"feeder {feeder}, seat {seat}: {said} {activation} after {when}"
