"""Promise 4: on time."""

from collections import Counter
from collections.abc import Iterator

from .case import Case
from .health import HALTS, TAKEOVER, Span, overlaps
from .record import MS, NEVER, group, seconds
from .rows import Step

DEADLINE = 100 * MS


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


def commands_on_time(case: Case) -> Iterator[str]:
    responses = group((r for r in case.record.responses if r.feeder is None), lambda r: r.step)
    owed: Counter[int] = Counter()
    late: Counter[int] = Counter()
    for region in case.regions:
        excuses, found = allowances(case, region), edges(case, region)
        ends = [edge[0].at_us for edge in found[1:]] + [case.record.duration_us]
        for edge, over_us in zip(found, ends, strict=False):
            start = first = min((s.first_sample_us for s in edge if s.first_sample_us is not None), default=NEVER)
            for since, until in excuses:
                if since <= start + DEADLINE:
                    start = max(start, until)
            due = start + DEADLINE
            if due > (over_us if start > first else case.record.duration_us):
                continue
            when = round(edge[0].at_us, -3)
            for step in edge:
                for r in responses.get(step.step, []):
                    in_time = r.answer != "missed" and step.at_us + r.after_us <= due
                    owed[when] += r.devices * (r.answer != "excused" or not in_time)
                    late[when] += r.devices * (not in_time)
    for when in sorted(owed):
        if late[when] * 100 > owed[when]:
            yield f"the edge at {seconds(when)}: {late[when]} of {owed[when]} owed devices waited over 100 ms"


def quick_takeover(case: Case) -> Iterator[str]:
    commands = group(case.record.commands, lambda command: command.region)
    for region in case.regions:
        faults = list(case.health.holder_faults(region))
        for start, end, node in faults:
            due = start + TAKEOVER
            if not case.health.at(start).under(node, *HALTS) or end < due:
                continue
            if overlaps(case.shortages[region], start, due) or any(start < other <= due for other, _, _ in faults):
                continue
            epoch = max((lease.epoch for lease in case.leases[region] if lease.at_us <= start), default=0)
            first = min((c.first_applied_us for c in commands.get(region, []) if c.epoch > epoch), default=NEVER)
            if first > due + case.clock_error_us:
                took = "never" if first == NEVER else f"{(first - start) // MS} ms later"
                yield f"region {region}: {node} halted at {seconds(start)}, and a successor was obeyed {took}"
