"""The drill ran as written, and its record is whole. Otherwise the other checks would prove little."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from .case import Case
from .health import GRACE, HALTS, overlaps
from .on_time import DEADLINE, edges, waits
from .record import MS, NEVER, SECOND, group, quantile, seconds
from .takeover import takeovers
from .tally import tally, total


def no_crash(case: Case) -> Iterator[str]:
    for crash in case.record.run["crashes"]:
        yield f"{crash['node']} exited: {crash['cause']}"


def faults_carried_out(case: Case) -> Iterator[str]:
    for fault in case.record.faults:
        if fault.failed:
            yield f"{fault.do} at {seconds(fault.at_us)}: {fault.failed}"
    for gateway in case.record.run["unread"]:
        yield f"gateway {gateway} could not be read back"


def whole_commands(case: Case) -> Iterator[str]:
    record = case.record
    for key, listed in (
        ("devices", sum(feeder["devices"] for feeder in record.run["feeders"])),
        ("applied", sum(command.applied for command in record.commands)),
        ("reverted", sum(reversion.devices for reversion in record.reversions)),
    ):
        if (counted := sum(part[key] for part in record.parts)) != listed:
            yield f"the parts count {counted} {key}, but the record lists {listed}"
    for region in set(case.regions) - {command.region for command in record.commands}:
        yield f"region {region}: no device ever applied a command"
    responses = group(record.responses, lambda response: response.step)
    for step in (step for region in case.regions for edge in edges(case, region) for step in edge):
        answers: Counter[bool] = Counter()
        for response in responses.get(step.step, []):
            answers[response.feeder is None] += response.devices
        if answers[True] != answers[False]:
            yield f"region {step.region}: the two lists of responses to the edge at {seconds(step.at_us)} differ"


def whole_readings(case: Case) -> Iterator[str]:
    all_traced = all(part["trace_one_in"] == 1 for part in case.record.parts)
    for cell in case.cells.values():
        acked = [reading for reading in cell.listed if reading.outcome == "acked"]
        if len(acked) > cell.acked.readings or cell.expected()[1] < 0:
            yield f"{cell}: more readings are listed than counted"
        elif all_traced and total(map(tally, acked)) != cell.acked:
            yield f"{cell}: the acked readings don't add up to their tally"


def true_report(case: Case) -> Iterator[str]:
    """The judge may be stricter than the audit, but no figure of its report may be better than the record's."""
    record, report = case.record, case.record.report
    if report is None:
        return
    for key in ("sampled", "acked", "refused"):
        if (stated := report["readings"].get(key)) != (counted := sum(part[key] for part in record.parts)):
            yield f"it states {stated} readings {key}, and the record {counted}"
    # Near a fault of the lease the judge has allowances of its own, so its raw figure is compared there.
    struck = [
        (fault.at_us - DEADLINE, fault.until_us + 2 * GRACE)
        for fault in record.faults
        if any(name.startswith(("controller", "coordinator")) for name in fault.nodes + fault.peers)
    ]
    scored = {
        at_us // MS: edge["raw_p99_ms" if overlaps(struck, at_us, at_us) else "p99_ms"]
        for edge in report["edges"]
        for at_us in [round(edge["at"] * 1000) * MS]
    }
    longest_wrong_way = sorted(record.wrong_ways, key=lambda w: w.lasted_us)[-1:]
    figures = [("the simulator's lag", report["simulator_lag_p99_ms"], record.lag_us(0.99))]
    figures += [("the wrong way", report["wrong_way_ms"], w.lasted_us - MS) for w in longest_wrong_way]
    figures += [
        (f"the takeover at {seconds(t.start_us)}", report["takeover_ms"], t.took_us - MS)
        for t in takeovers(case)
        if case.health.at(t.start_us).under(t.node, *HALTS)
    ]
    figures += [
        (f"the edge at {seconds(when)}", scored[when // MS], quantile(found, 0.99) - MS)
        for when, found in waits(case).items()
        if when // MS in scored
        and not any(overlaps(spans, when - MS, when + DEADLINE) for spans in case.shortages.values())
    ]
    for what, stated_ms, true_us in figures:
        if stated_ms is None or (stated_ms != "inf" and round(stated_ms * MS) < true_us):
            yield f"it states {stated_ms} ms for {what}, and the record at least {true_us / MS}"


def floors(case: Case) -> Iterator[tuple[int, int]]:
    """When each edge came, and the most that the links alone can have taken in any of its regions."""
    trips = group(case.record.trips, lambda trip: trip.step)
    for edge in (edge for region in case.regions for edge in edges(case, region)):
        arrivals = [step.first_arrival_us for step in edge if step.first_arrival_us is not None]
        samples = [step.first_sample_us for step in edge if step.first_sample_us is not None]
        down = quantile(((t.trip_us, t.devices) for step in edge for t in trips.get(step.step, [])), 0.99)
        yield edge[0].at_us, min(arrivals, default=NEVER) - min(samples, default=0) + down


def true_figures(case: Case) -> Iterator[str]:
    """The figures that the project's goals are set in. A floor flatters by being too high."""
    record, report = case.record, case.record.report
    if report is None:
        return
    stated, acked = report["readings"], sum(part["acked"] for part in record.parts)
    cpu_s, rows = sum(p["cpu_s"] for p in record.run["processes"]), sum(disk.rows for disk in record.disks)
    tenths = Counter[int]()
    for row in record.offered:
        tenths[round(row.from_us / (100 * MS))] += row.frames
    at_most = {
        "acked_per_s": acked / record.run["duration_s"],
        "per_server_cpu_s": acked / cpu_s if cpu_s else inf,
        "peak_offered_per_s": max((sum(tenths[at + n] for n in range(10)) for at in tenths), default=0),
    }
    at_least = {
        "ack_p99_ms": quantile(((d.up_to_us, d.waits) for d in record.delays if d.wait == "ack"), 0.99) / MS,
        "bytes_each": sum(disk.bytes for disk in record.disks) / rows if rows else 0,
    }
    for key, true in (at_most | at_least).items():
        value = float(stated[key] or 0)
        if value > 1.01 * true + 1 if key in at_most else value < 0.99 * true:
            yield f"it states {stated[key]} for {key}, and the record {true:.2f}"
    found = list(floors(case))
    for edge in report["edges"]:
        most_ms = max((us / MS for at_us, us in found if abs(at_us - edge["at"] * SECOND) <= 2 * MS), default=0)
        if float(edge["floor_p99_ms"] or 0) > most_ms + 0.2 + case.clock_error_us / MS:
            yield f"it states a floor of {edge['floor_p99_ms']} ms at {edge['at']} s, and the record at most {most_ms}"
