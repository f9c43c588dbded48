"""Promise 2: fenced."""

from collections.abc import Iterator
from itertools import combinations, pairwise

from .case import Case
from .record import group, seconds
from .rows import Command


def name(command: Command) -> str:
    return f"region {command.region}, command ({command.epoch}, {command.seq})"


def applications(case: Case) -> Iterator[tuple[str, int, int, int, int]]:
    """(what, region, epoch, first, last): the extremes over all devices, then each of a traced device."""
    for c in case.record.commands:
        yield name(c), c.region, c.epoch, c.first_applied_us, c.last_applied_us
    for e in case.record.events:
        if e.event == "applied" and e.epoch is not None:
            what = f"feeder {e.feeder}, seat {e.seat}, command ({e.epoch}, {e.seq})"
            yield what, case.record.region_of(e.feeder), e.epoch, e.at_us, e.at_us


def rising_pairs(case: Case) -> Iterator[str]:
    for command in case.record.commands:
        if command.out_of_order:
            yield f"{name(command)}: applied out of order {command.out_of_order} times"
    applied = (event for event in case.record.events if event.event == "applied")
    for (feeder, seat), events in group(applied, lambda e: (e.feeder, e.seat)).items():
        for a, b in pairwise(events):
            if (b.epoch, b.seq) <= (a.epoch, a.seq):
                pairs = f"({b.epoch}, {b.seq}) after ({a.epoch}, {a.seq})"
                yield f"feeder {feeder}, seat {seat}: applied {pairs} at {seconds(b.at_us)}"


def deposed_is_ignored(case: Case) -> Iterator[str]:
    error = case.clock_error_us
    for what, region, epoch, _, last_us in applications(case):
        for lease in case.leases[region]:
            if lease.epoch > epoch and last_us > lease.at_us + error:
                yield f"{what}: applied at {seconds(last_us)}; epoch {lease.epoch} began {seconds(lease.at_us)}"
                break


def only_under_lease(case: Case) -> Iterator[str]:
    error = case.clock_error_us
    for what, region, epoch, first_us, _ in applications(case):
        if not any(lease.epoch == epoch and lease.at_us <= first_us + error for lease in case.leases[region]):
            yield f"{what}: applied at {seconds(first_us)}, when no majority had granted its epoch"


def epoch_issued_once(case: Case) -> Iterator[str]:
    for region, leases in case.leases.items():
        for a, b in combinations(leases, 2):
            if b.epoch == a.epoch or (b.epoch < a.epoch and b.at_us > a.at_us + case.clock_error_us):
                yield f"region {region}: epoch {b.epoch} was granted at {seconds(b.at_us)}, after epoch {a.epoch}"
    for same in group(case.record.commands, lambda c: (c.region, c.epoch, c.seq)).values():
        distinct = {(c.first_feeder, c.last_feeder, c.activation, c.boost, c.hold_ms) for c in same}
        if any(later[0] <= earlier[1] for earlier, later in pairwise(sorted(distinct))):
            yield f"{name(same[0])}: names different commands for one feeder: {sorted(distinct)}"
