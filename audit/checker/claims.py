"""Promise 3: what the cluster says of its own health is true."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from .case import Case
from .record import NEVER, SECOND, Fault, all_readings, group, seconds
from .rows import Claim, PastFile, Sealed

ARCHIVE = 65_535


class Gateways(NamedTuple):
    """What a status had to know, from its question until its answer."""

    dead: frozenset[int]
    wiped_later: frozenset[int]
    """Nobody knows what their logs held at that time."""
    emptied_us: tuple[tuple[int, int], ...]


def retained_files(case: Case) -> list[PastFile]:
    return [file for file in case.record.past_files if file.from_window >= case.record.run["retained_from_window"]]


def name(claim: Claim) -> str:
    return f"the status of aggregator {claim.aggregator} at {seconds(claim.at_us)}"


def numbers(listed: str) -> set[int]:
    return set(map(int, listed.split()))


def gateways_of(fault: Fault) -> list[int]:
    return [int(node.partition(":")[2]) for node in fault.nodes if node.startswith("gateway")]


def situations(case: Case) -> dict[Gateways, list[Claim]]:
    """A death may take 1 s to show, but not beside the node's next process."""
    record, grace = case.record, SECOND + case.stall_us * case.void
    halts = [(f, g) for f in record.faults if f.do in ("kill", "stop") for g in gateways_of(f)]
    earlier = {f.at_us: [c.pids.split() for c in record.claims if c.at_us < f.at_us] for f, _ in halts}
    old_pids = {(f.at_us, g): {pids[g] for pids in earlier[f.at_us] if g < len(pids)} | {"-"} for f, g in halts}

    def situation(claim: Claim) -> Gateways:
        def shown(f: Fault, g: int) -> bool:
            pids, old = claim.pids.split(), old_pids[f.at_us, g]
            renewed = f.until_us < claim.at_us and len(old) > 1 and g < len(pids) and pids[g] not in old
            return renewed or f.at_us + grace < claim.asked_us

        return Gateways(
            frozenset(g for f, g in halts if shown(f, g) and claim.at_us < f.restarts.get(f"gateway:{g}", f.until_us)),
            frozenset(g for f, g in halts if f.damaged and not shown(f, g)),
            tuple((g, f.at_us) for f, g in halts if f.disk == "empty" and shown(f, g)),
        )

    return group(record.claims, situation)


def overstated(claims: list[Claim], feeders: Iterable[int], due_us: int, held_from: list[int]) -> Iterator[str]:
    """`held_from` has, for each running gateway, when it got the readings."""
    first, second, *_ = sorted([*held_from, NEVER, NEVER])
    for claim in claims if due_us < second else []:
        if due_us < claim.asked_us and claim.at_us < second:
            copies = int(first <= claim.at_us)
            admitted = numbers(f"{claim.no_copy} {claim.lost} {claim.one_copy * copies}")
            if unnamed := set(feeders) - admitted:
                yield f"{name(claim)}: feeder {min(unnamed)} had {copies} copies, and is not listed so"


def former_holders(case: Case) -> list[tuple[range, set[int], list[Sealed]]]:
    """For each sealed file that a gateway has dropped: its windows, who has kept it, and the dropped copies."""
    found = []
    for file, rows in group(case.record.sealed, lambda row: row.file).items():
        keepers, dropped = {row.gateway for row in rows if row.kept}, [row for row in rows if not row.kept]
        if keepers and dropped:
            found.append((range(*map(int, file.split("-")[:2])), keepers, dropped))
    return found


def true_copies(case: Case) -> Iterator[str]:
    """No status has more copies of a feeder than running gateways held of each acked, listed reading."""
    acked: dict[tuple[int, frozenset[tuple[int, int]], frozenset[Sealed]], int] = {}
    files = former_holders(case)
    for cell in (cell for cell in case.cells.values() if not cell.deleted):
        of_its_time = [(keepers, dropped) for windows, keepers, dropped in files if cell.window in windows]
        for reading in cell.listed:
            if reading.outcome == "acked" and reading.settled_us is not None:
                copies = frozenset((copy.gateway, copy.synced_us or -NEVER) for copy in cell.copies_of(reading))
                # A file has no reading that one of its keepers lacks.
                former = (row for keepers, rows in of_its_time if keepers <= dict(copies).keys() for row in rows)
                key = cell.feeder, copies, frozenset(former)
                acked[key] = min(reading.settled_us, acked.get(key, NEVER))
    found = set[str]()
    for gateways, claims in situations(case).items():
        for (feeder, copies, dropped), acked_us in acked.items():
            held = dict(sorted(copies, reverse=True)) | dict.fromkeys(gateways.wiped_later, -NEVER)
            for row in dropped:  # Nobody knows when, and before it had the file its log may have had the readings.
                if not any(g == row.gateway and (row.named_us or -NEVER) < at_us for g, at_us in gateways.emptied_us):
                    held[row.gateway] = -NEVER
            running = [at_us - case.clock_error_us for g, at_us in held.items() if g not in gateways.dead]
            found.update(overstated(claims, [feeder], acked_us + case.clock_error_us, running))
    yield from sorted(found)


def true_copies_of_the_past(case: Case) -> Iterator[str]:
    """The same for each sealed file of a history. The archive counts as two copies."""
    holders, found = group(case.record.sealed, lambda row: row.file), set[str]()
    first_repair_us = min((f.at_us for f in case.record.faults if gateways_of(f) or f.do == "cut"), default=NEVER)
    for gateways, claims in situations(case).items():
        for file in retained_files(case):
            held: dict[int, int] = {}
            got = [(g, -NEVER) for g in numbers(file.gateways)]
            got += [(g, first_repair_us) for g in gateways.wiped_later]  # Its disk no longer tells.
            got += [(row.gateway, row.named_us or -NEVER) for row in holders.get(file.file, [])]
            for gateway, since in got:
                gone = any(g == gateway and since < at_us for g, at_us in gateways.emptied_us)
                if gateway not in gateways.dead and not gone:
                    held[gateway] = min(since - case.clock_error_us, held.get(gateway, NEVER))
            running = [*held.values(), held.get(ARCHIVE, NEVER)]
            found.update(overstated(claims, numbers(file.feeders), -NEVER, running))
    yield from sorted(found)


def no_false_loss(case: Case) -> Iterator[str]:
    """It takes two damaged disks to lose both copies."""
    wipes = [(f.at_us, g) for f in case.record.faults if f.damaged for g in gateways_of(f)]
    for claim in case.record.claims:
        if claim.lost and len({g for at_us, g in wipes if at_us < claim.at_us}) < 2:
            yield f"{name(claim)}: says that feeders {claim.lost} are lost"


def whole_pages(case: Case) -> Iterator[str]:
    """A page of a device's readings has all that were acked before the question, or says that it is stale."""
    record = case.record
    devices = group(all_readings(record), lambda r: (r.feeder, r.seat))
    for page in (page for page in record.pages if not page.stale):
        due = sum(
            r.outcome == "acked" and (r.settled_us or 0) + case.clock_error_us < page.asked_us
            for r in devices.get((page.feeder, page.seat), [])
            if max(page.from_window, record.run["retained_from_window"]) <= r.window < page.until_window
        )
        if page.readings < due:
            whose = f"feeder {page.feeder}, seat {page.seat}, from aggregator {page.aggregator}"
            yield f"{whose} at {seconds(page.at_us)}: {page.readings} readings of {due} acked, and not stale"
