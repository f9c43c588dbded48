"""The simulated devices are as hard to serve as docs/reference/drills.md says. Otherwise a pass would be too cheap."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from math import sqrt
from statistics import fmean

from .case import Case
from .health import GRACE, HALTS
from .on_time import edges
from .played import micros
from .record import MS, NEVER, SECOND, WINDOW, Fault, all_readings, group, quantile, seconds
from .tally import is_traced

ENOUGH = 2_000
"""With so many samples, chance stays far inside the margins below."""

# At least this share of devices has links with at least this delay. The shares are set low, to allow for chance.
SLOW_LINKS = {"home": [(0.99, 4 * MS), (0.38, 11 * MS), (0.06, 24 * MS)], "fibre": [(0.99, 4 * MS)], "ideal": []}


def disturbs(fault: Fault) -> bool:
    """A fault of a concentrator names no node. One that is cut from any of its peers counts as disabled."""
    if fault.do in (*HALTS, "cut"):
        return not fault.nodes or "concentrator" in fault.peers
    return fault.do in ("off", "offline", "hold", "readdress", "garble")


def owed_as_written(case: Case) -> Iterator[str]:
    """Only a fault of its own link, power or concentrator excuses a device, and for no more than 2 s after.
    An island is owed no edges while it lasts."""
    record, slack = case.record, 50 * MS + case.stall_us + case.clock_error_us
    fleet = sum(part["devices"] for part in record.parts)
    spread = max((micros(entry, "spread_s", 0) for entry in record.scenario.get("fault", [])), default=0)
    causes = [
        ((f.at_us - slack, f.until_us + spread * (f.do == "off") + GRACE + slack), f.devices or fleet)
        for f in record.faults
        if disturbs(f)
    ]
    for entry in record.scenario.get("grid", []):
        devices = sum(record.run["feeders"][feeder]["devices"] for feeder in entry.get("feeders", []))
        causes.append(((micros(entry, "at") - slack, micros(entry, "until") + slack), devices))
    shifts, owed = sorted(record.shifts, key=lambda shift: -shift.at_us), 0
    for now in range(0, record.duration_us, 50 * MS):
        while shifts and shifts[-1].at_us <= now:
            owed += shifts.pop().change
        if owed < (least := fleet - sum(devices for (start, end), devices in causes if start <= now <= end)):
            yield f"at {seconds(now)}, {owed} devices were owed commands, and not {least}"
    asked = Counter[int]()
    for response in record.responses:
        asked[response.step] += response.devices * (response.feeder is None)
    for region in case.regions:
        size = sum(record.run["feeders"][feeder]["devices"] for feeder in record.feeders_of(region))
        for edge in (edge for edge in edges(case, region) if edge[0].at_us < record.duration_us):
            least = size - sum(devices for (start, end), devices in causes if start <= edge[0].at_us <= end)
            if (listed := sum(asked[step.step] for step in edge)) < least:
                yield f"region {region}: the edge at {seconds(edge[0].at_us)} lists {listed} devices, and not {least}"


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
    seed, one_in = case.record.run["seed"], case.record.parts[0]["trace_one_in"]
    traced = [readings for readings in devices if is_traced(seed, one_in, readings[0].feeder, readings[0].seat)]
    # Devices that boot together sample together until they are welcomed. An ack within 1 s shows that they were.
    prompt = [[r.sampled_us for r in own if (r.settled_us or NEVER) < r.sampled_us + SECOND] for own in traced]
    dark_us = min((fault.at_us for fault in case.record.faults if fault.do == "off"), default=NEVER)
    early = [[r.sampled_us for r in own if r.sampled_us < dark_us] for own in traced]
    middles = [[own[len(own) // 2] for own in part if own] for part in (early, prompt)]
    faster = any(fault.do == "rate" for fault in case.record.faults)
    for times in (*middles, [own[-1] for own in prompt if own]):
        phases = Counter(time % WINDOW * 4 // WINDOW for time in times)
        if phases.total() >= ENOUGH // 4 and not faster and min(phases[n] for n in range(4)) < phases.total() / 8:
            yield f"the quarters of a window have {sorted(phases.values())} of the devices' samples"
    mhz, watts = [], []
    stuck = any(fault.do == "stuck" for fault in case.record.faults)
    usual_meters = not stuck and "meters" not in case.record.scenario["fleet"]
    for readings in devices:
        pairs = list(pairwise(readings))
        watts += [b.power_w - a.power_w for a, b in pairs]
        if usual_meters:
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
