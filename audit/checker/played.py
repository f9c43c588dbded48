"""The drill played the scenario as it is written. A milder one would make a pass too cheap."""

from collections import Counter
from collections.abc import Iterator
from itertools import count
from math import isclose, pi, sin, sqrt

from .case import Case
from .record import MS, NEVER, SECOND, Json, seconds

PUNCTUAL = 250 * MS


def micros(entry: Json, key: str, default: int = NEVER) -> int:
    return round(float(entry[key]) * SECOND) if key in entry else default


def fleet_as_written(case: Case) -> Iterator[str]:
    run, scenario = case.record.run, case.record.scenario
    fleet = scenario["fleet"]
    counts = {role: scenario["cluster"][role] for role in run["cluster"]}
    if run["cluster"] != counts or len(run["feeders"]) != fleet["feeders"]:
        yield f"it had {run['cluster']} and {len(run['feeders'])} feeders"
        return
    fixed = {f: entry["devices"] for entry in fleet.get("sizes", []) if "devices" in entry for f in entry["feeders"]}
    others = [f for f in range(fleet["feeders"]) if f not in fixed]
    weights = {f: 1 / sqrt(rank + 20) for rank, f in enumerate(others)}
    scale = (fleet["devices"] - sum(fixed.values())) / (sum(weights.values()) or 1)
    for number, feeder in enumerate(run["feeders"]):
        size, slack = (fixed[number], 0) if number in fixed else (weights[number] * scale, 3)
        if abs(feeder["devices"] - size) > slack or feeder["region"] != number % fleet["regions"]:
            yield f"feeder {number} had {feeder['devices']} devices in region {feeder['region']}; {size:.0f} were due"


def meters_as_written(case: Case) -> Iterator[str]:
    """The simulator's `meter_delay_us` widens several checks, so it must follow from the scenario."""

    def share_at(ms: int, meter: Json) -> float:
        waited, period = ms - meter.get("average_ms", 0) / 2, meter.get("update_ms", 0)
        return float(meter["share"] * (min(max(waited / period, 0), 1) if period else waited >= 0))

    meters = case.record.scenario["fleet"].get("meters", [{"share": 1}])
    due_ms = next(ms for ms in count() if sum(share_at(ms, meter) for meter in meters) >= 0.5 - 1e-9)
    if case.record.meter_delay_us > (due_ms + 1) * MS:
        yield f"half of the meters show a step after {due_ms} ms, not {case.record.meter_delay_us // MS}"


def turns(entry: Json, duration_us: int) -> list[tuple[int, int]]:
    start, end = micros(entry, "at"), micros(entry, "until")
    if "every_s" not in entry:
        return [(start, end)]
    starts = range(start, min(end, duration_us), micros(entry, "every_s"))
    return [(at_us, min(at_us + micros(entry, "for_s"), end)) for at_us in starts]


def faults_as_written(case: Case) -> Iterator[str]:
    """Each began on time, lasted as long, and struck as many devices, with the disk and the delay that it names."""
    record = case.record
    slack = PUNCTUAL + case.stall_us
    for entry in record.scenario.get("fault", []):
        kind = entry["do"], round(entry.get("delay_ms", 0) * MS)
        alike = [f for f in record.faults if (f.do, f.delay_us) == kind]
        alike = [f for f in alike if f.do != "cut" or f.direction == entry.get("direction", "both")]
        alike = [f for f in alike if f.devices == entry.get("devices", {}).get("count", f.devices)]
        for start, end in turns(entry, record.duration_us):
            damaged = entry.get("disk", "intact") != "intact" and end < record.duration_us
            lasted = [f for f in alike if f.until_us >= min(end, record.duration_us) - MS and f.damaged >= damaged]
            if not any(-MS <= f.at_us - start <= slack for f in lasted):
                yield f"the {entry['do']} of {seconds(start)} is not among the faults as it is written"


def dead_stay_dead(case: Case) -> Iterator[str]:
    """A site's fault strikes all of its nodes, and a node that is killed for good does nothing more."""
    record = case.record
    for entry in record.scenario.get("fault", []):
        if entry.get("node", "").startswith("site:"):
            site, counts = int(entry["node"].partition(":")[2]), record.run["cluster"].items()
            nodes = {f"{role[:-1]}:{n}" for role, count in counts for n in range(site, count, record.run["sites"])}
            if not any(f.do == entry["do"] and set(f.nodes) == nodes for f in record.faults):
                yield f"no {entry['do']} struck just the nodes of {entry['node']}"
    killed = [f for f in record.faults if f.do == "kill" and f.until_us == NEVER]
    if not killed:
        return
    signs = [(f"coordinator:{g.coordinator}", g.at_us) for g in record.grants]
    signs += [(f"controller:{g.controller}", g.at_us) for g in record.grants]
    signs += [(f"aggregator:{c.aggregator}", c.asked_us) for c in record.claims]
    signs += [(f"gateway:{row.gateway}", row.named_us or -NEVER) for row in record.sealed]
    signs += [(f"aggregator:{p.aggregator}", p.at_us) for p in record.published]
    signs += [(f"gateway:{copy.gateway}", copy.synced_us or -NEVER) for copy in record.copies]
    signs += [sign for f in record.faults for sign in f.restarts.items()]
    last = dict(sorted(signs, key=lambda sign: sign[1]))
    for fault in killed:
        for node in fault.nodes:
            if last.get(node, -NEVER) > fault.at_us + SECOND + case.stall_us:
                yield f"{node} was killed for good at {seconds(fault.at_us)}, and worked at {seconds(last[node])}"


def scripted_hz(entries: list[Json], at_us: int) -> float | None:
    """None under a recording or an island. The entries are one region's, in the order of their starts."""
    started = [entry for entry in entries if micros(entry, "at") <= at_us]
    if not started or micros(entry := started[-1], "until") <= at_us:
        return 50.0
    elapsed = at_us / SECOND - entry["at"]
    if "swing" in entry:
        return float(50 + entry["swing"]["hz"] * sin(2 * pi * elapsed / entry["swing"]["period_s"]))
    if "hz" not in entry or elapsed >= entry.get("ramp_s", 0):
        return entry.get("hz")
    before = scripted_hz(started[:-1], micros(entry, "at"))
    return None if before is None else float(before + (entry["hz"] - before) * elapsed / entry["ramp_s"])


def grid_as_written(case: Case) -> Iterator[str]:
    record = case.record
    grid = sorted(record.scenario.get("grid", []), key=lambda entry: entry["at"])
    for region in case.regions:
        entries = [entry for entry in grid if "feeders" not in entry and region in entry.get("regions", [region])]
        for at_us in range(0, record.duration_us, 37 * MS):
            low, high = case.frequency_range(region, at_us - 3 * MS, at_us + 3 * MS)
            if (hz := scripted_hz(entries, at_us)) is not None and not low - 0.001 <= hz <= high + 0.001:
                yield f"region {region}: {low:.3f} Hz at {seconds(at_us)}, where the scenario has {hz:.3f}"
                break


def floods_as_written(case: Case) -> Iterator[str]:
    """Flooding devices really send their frames, in every second in which no fault silences a device."""
    record, offered = case.record, Counter[int]()
    for row in record.offered:
        offered[(row.from_us + 50 * MS) // SECOND] += row.frames
    silencing = [
        f
        for f in record.faults
        if f.do in ("off", "offline", "garble") or any(node.startswith("concentrator") for node in f.nodes + f.peers)
    ]
    for entry in record.scenario.get("fault", []):
        struck = (f for f in record.faults if f.do == entry["do"] == "flood")
        for flood in (f for f in struck if isclose(f.at_us, micros(entry, "at"), abs_tol=PUNCTUAL)):
            alone = sum(
                f.do == "flood" and f.at_us < flood.until_us and flood.at_us < f.until_us for f in record.faults
            )
            if alone > 1 or any(f.at_us < flood.until_us for f in silencing):
                continue
            for second in range(flood.at_us // SECOND + 1, min(flood.until_us, record.duration_us) // SECOND):
                if offered[second] < 0.9 * (due := entry["factor"] * 5 * flood.devices):
                    yield f"from {second} s the gateways were sent {offered[second]} frames, and not {due:.0f}"
