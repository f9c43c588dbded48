"""The simulated devices are as hard to serve as docs/drills.md says. Otherwise a pass would be too cheap."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from math import sqrt
from statistics import fmean

from .case import Case
from .record import MS, SECOND, WINDOW, all_readings, group, quantile, seconds

ENOUGH = 2_000
"""With so many samples, chance stays far inside the margins below."""

# At least this share of devices has links with at least this delay. The shares are set low, to allow for chance.
SLOW_LINKS = {"home": [(0.99, 4 * MS), (0.38, 11 * MS), (0.06, 24 * MS)], "fibre": [(0.99, 4 * MS)], "ideal": []}


def samples_on_schedule(case: Case) -> Iterator[str]:
    """Every device that was never switched off samples in every window, whatever the servers do."""
    record = case.record
    fleet = sum(feeder["devices"] for feeder in record.run["feeders"])
    for window, rows in group(record.windows, lambda w: w.window).items():
        start = rows[0].start_us
        off = sum(f.devices for f in record.faults if f.do == "off" and f.at_us < start + SECOND)
        sampled = sum(row.sampled for row in rows)
        if 0 <= start < record.duration_us - SECOND and sampled < 0.99 * (fleet - off):
            yield f"window {window}, at {seconds(start)}: {fleet - off} powered devices took {sampled} readings"


def scattered_and_noisy(case: Case) -> Iterator[str]:
    devices = group(sorted(all_readings(case.record)), lambda r: (r.feeder, r.seat)).values()
    # Of an untraced device only a few unacked readings are listed, and a fault picks those by their phase.
    phases = Counter(readings[5].sampled_us % WINDOW * 4 // WINDOW for readings in devices if len(readings) > 9)
    faster = any(fault.do == "rate" for fault in case.record.faults)
    if phases.total() >= ENOUGH // 4 and not faster and min(phases[n] for n in range(4)) < phases.total() / 8:
        yield f"the quarters of a window have {sorted(phases.values())} of the devices' samples"
    mhz, watts = [], []
    for readings in devices:
        pairs = list(pairwise(readings))
        watts += [b.power_w - a.power_w for a, b in pairs]
        if not any(fault.do == "stuck" for fault in case.record.faults):
            mhz += [b.frequency_mhz - a.frequency_mhz for a, b in pairs]
    for changes, least, unit in ((mhz, 5, "mHz"), (watts, 20, "W")):
        if len(changes) >= ENOUGH:
            # Cutting off the large changes keeps a step of the grid, or an order, from passing for noise.
            noise = sqrt(fmean(min(abs(change), 5 * least) ** 2 for change in changes) / 2)
            if noise < 0.93 * least:
                yield f"readings have {noise:.1f} {unit} of noise, not {least}"


def links_take_their_time(case: Case) -> Iterator[str]:
    record, fleet = case.record, case.record.scenario["fleet"]
    if any("links" in entry for entry in fleet.get("sizes", [])):
        return
    same = group(record.commands, lambda c: (c.region, c.epoch, c.seq))
    received = {key: min(c.received_us for c in commands) for key, commands in same.items()}
    applied = [event for event in record.events if event.event == "applied"]
    trips = Counter(
        e.at_us - received.get((record.region_of(e.feeder), e.epoch or 0, e.seq or 0), e.at_us) for e in applied
    )
    many = len({(event.feeder, event.seat) for event in applied}) >= ENOUGH // 4
    for share, least in SLOW_LINKS[fleet.get("links", "home")][: None if many else 1]:
        if (trip := quantile(trips.items(), 1 - share)) < least - case.clock_error_us:
            yield f"{1 - share:.0%} of commands were applied within {trip / MS} ms, on links of {least // MS} or more"
