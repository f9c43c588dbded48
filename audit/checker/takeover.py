"""Promise 4 has one gap: a controller's takeover."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from .case import Case
from .health import GRACE, HALTS, TAKEOVER, overlaps
from .on_time import DEADLINE, allowances
from .record import MS, NEVER, SECOND, group, seconds
from .rows import Grant

RENEWAL, HOMING = 345 * MS, 3 * SECOND


class Takeover(NamedTuple):
    region: int
    node: str
    start_us: int
    took_us: int


def takeovers(case: Case) -> Iterator[Takeover]:
    """Each that began while its controller was halted, cut or delayed. One that keeps its lease needs none."""
    commands = group(case.record.commands, lambda command: command.region)
    for region in case.regions:
        faults = list(case.health.holder_faults(region))
        excuses = case.shortages[region] + case.health.unowed(region)
        for start, end, node in faults:
            due = start + TAKEOVER
            if overlaps(excuses, start, due) or any(start < other <= due for other, _, _ in faults):
                continue
            epoch = max((lease.epoch for lease in case.leases[region] if lease.at_us <= start), default=0)
            first = min((c.first_applied_us for c in commands.get(region, []) if c.epoch > epoch), default=NEVER)
            next_fault = min((other for other, _, _ in faults if other > start), default=NEVER)
            if first < min(end + TAKEOVER, next_fault) and not overlaps(excuses, start, first):
                yield Takeover(region, node, start, first - start - case.clock_error_us)


def quick_takeover(case: Case) -> Iterator[str]:
    for t in takeovers(case):
        if t.took_us > TAKEOVER:
            struck = f"{t.node} was struck at {seconds(t.start_us)}"
            yield f"region {t.region}: {struck}, and a successor was obeyed {t.took_us // MS} ms later"


def commands_keep_coming(case: Case) -> Iterator[str]:
    """This also finds the takeover that never comes, and the one that no fault asked for."""
    record = case.record
    for region, commands in group(record.commands, lambda command: command.region).items():
        excuses = sorted(allowances(case, region) + case.health.unowed(region))
        times = sorted(c.first_applied_us for c in commands if 0 < c.first_applied_us < record.duration_us)
        for before, after in pairwise([0, *times, record.duration_us]):
            since = before
            for start, end in excuses:
                if start <= since + RENEWAL + DEADLINE:
                    since = max(since, end - RENEWAL)
            if after - since > RENEWAL + DEADLINE + case.clock_error_us:
                yield f"region {region}: no new command was applied from {seconds(before)} to {seconds(after)}"


def goes_home(case: Case, before: Grant, lease: Grant) -> bool:
    """To a site that the region prefers, and to a controller that has run for 3 s."""
    run = case.record.run
    sites = min(run["sites"], run["cluster"]["controllers"]) if run["sites"] > 1 else run["cluster"]["controllers"]
    old, new = ((grant.controller - lease.region) % sites for grant in (before, lease))
    halts = (f for f in case.record.faults if f.do in HALTS and f"controller:{lease.controller}" in f.nodes)
    return bool(new < old) and not overlaps(((f.at_us, f.until_us) for f in halts), lease.at_us - HOMING, lease.at_us)


def leases_stay_put(case: Case) -> Iterator[str]:
    """No flood, hot feeder, or failure of a gateway, an aggregator or one coordinator moves a lease.

    It may go back towards its home site. That is no takeover, so no other check allows a gap for it.
    """
    causes = [
        (fault.at_us, fault.until_us + GRACE)
        for fault in case.record.faults
        if any(name.startswith(("controller", "relay")) for name in fault.nodes + fault.peers)
    ]
    for region, leases in case.leases.items():
        excuses = causes + case.shortages[region] + case.health.unowed(region)
        for before, lease in pairwise(leases[:1] + leases):
            during = 0 < lease.at_us < case.record.duration_us
            excused = overlaps(excuses, lease.at_us - TAKEOVER, lease.at_us) or goes_home(case, before, lease)
            if during and not excused:
                yield f"region {region}: epoch {lease.epoch} began at {seconds(lease.at_us)}, for no cause"
