"""Promise 1: saved once acked, counted once."""

from collections import Counter
from collections.abc import Iterator

from .case import Case
from .claims import gateways_of
from .health import HALTS
from .record import NEVER, SECOND, seconds
from .tally import Cell, name, values

RESTORE = 5 * SECOND


def retained(case: Case) -> Iterator[Cell]:
    return (cell for cell in case.cells.values() if not cell.deleted)


def acked_is_stored(case: Case) -> Iterator[str]:
    for cell in retained(case):
        if cell.stored.readings < (expected := cell.expected()[0].readings):
            yield f"{cell}: storage has {cell.stored.readings} readings, and should have {expected}"
        for reading in cell.listed:
            if reading.outcome == "acked" and not cell.copies_of(reading):
                yield f"{name(reading)}: acked, but no gateway has it"


def conflicts_are_kept(case: Case) -> Iterator[str]:
    """Two readings that were acked for one slot are both stored."""
    for cell in retained(case):
        acked = {(r.seat, r.slot, values(r)) for r in cell.listed if r.outcome == "acked"}
        conflicts = len(acked) - len({(seat, slot) for seat, slot, _ in acked})
        if conflicts > (kept := cell.row.conflicts if cell.row else 0):
            yield f"{cell}: {conflicts} acked readings share a slot with another, and storage has {kept} such"


def two_copies(case: Case) -> Iterator[str]:
    """A copy may be missing only if it was lost too late to restore, or there was nowhere to restore it."""
    record = case.record
    too_late = record.ended_us - RESTORE
    hopeless = not all(moment.can_save() for _, end, moment in case.health.periods if end > too_late)
    struck = [f for f in record.faults if any(node.startswith("gateway") for node in f.nodes)]
    late = [f for f in struck if hopeless or (f.at_us if f.until_us == NEVER else f.until_us) > too_late]
    wiped = any(f.damaged for f in late)
    halted = any(f.do in HALTS and f.until_us == NEVER for f in late)
    for cell in retained(case):
        if cell.row is not None:
            stranded = cell.row.unrestored + cell.row.unreadable
            lonely = cell.row.single * (not wiped) + stranded * (not wiped and not halted)
            if lonely > max(0, cell.stored.readings - cell.acked.readings):
                yield f"{cell}: {lonely} of {cell.stored.readings} lack a second copy; {cell.acked.readings} acked"
        for reading in cell.listed:
            gateways = {copy.gateway for copy in cell.copies_of(reading)}
            if reading.outcome == "acked" and len(gateways) == 1 and not wiped:
                yield f"{name(reading)}: acked, but only gateway {min(gateways)} has it"


def two_sites(case: Case) -> Iterator[str]:
    sites = case.record.run["sites"]
    for cell in retained(case) if case.health.sites_can_save else []:
        if cell.row is not None and cell.row.one_site > max(0, cell.stored.readings - cell.acked.readings):
            yield f"{cell}: {cell.row.one_site} of {cell.stored.readings} readings have both copies in one site"
        for reading in cell.listed:
            gateways = {copy.gateway for copy in cell.copies_of(reading)}
            if reading.outcome == "acked" and len(gateways) > 1 and len({g % sites for g in gateways}) == 1:
                yield f"{name(reading)}: only on gateways {sorted(gateways)}, which share a site"


def readable_at_the_end(case: Case) -> Iterator[str]:
    """No node is revived to be read, so a running one must have every acked reading."""
    record = case.record
    gone = {node for f in record.faults if f.do in HALTS and f.until_us == NEVER for node in f.nodes}
    for cell in retained(case):
        if cell.row is not None and cell.row.unreadable > max(0, cell.stored.readings - cell.acked.readings):
            yield f"{cell}: {cell.row.unreadable} readings are on no running gateway"
        for reading in cell.listed:
            gateways = {f"gateway:{copy.gateway}" for copy in cell.copies_of(reading)}
            if reading.outcome == "acked" and gateways and gateways <= gone:
                yield f"{name(reading)}: only on {sorted(gateways)}, which are gone"


def synced_before_ack(case: Case) -> Iterator[str]:
    """A damaged disk takes the times of its fsyncs with it, so it may have been one of the two."""
    record = case.record
    if not all(disk.witnessed for disk in record.disks):
        return
    wipes = [(f.at_us, gateway) for f in record.faults if f.damaged for gateway in gateways_of(f)]
    error = case.clock_error_us
    for cell in retained(case):
        start = min((part.start_us for part in cell.parts), default=0)
        wiped = {gateway for at_us, gateway in wipes if at_us > start}
        for reading in cell.listed:
            if reading.outcome == "acked" and reading.settled_us is not None and (copies := cell.copies_of(reading)):
                due = reading.settled_us + error
                synced = {copy.gateway for copy in copies if copy.synced_us is not None and copy.synced_us <= due}
                if len(synced | wiped) < 2:
                    yield f"{name(reading)}: acked at {seconds(reading.settled_us)} after {len(synced)} fsyncs"
        if cell.row is None or wiped:
            continue
        unacked = max(0, cell.stored.readings - cell.acked.readings)
        last_ack = max((p.last_acked_us for p in cell.parts if p.last_acked_us is not None), default=NEVER)
        if cell.row.unsynced > unacked:
            yield f"{cell}: {cell.row.unsynced} readings were never fsynced twice, and {unacked} are unacked"
        elif not unacked and cell.row.synced_us is not None and cell.row.synced_us > last_ack + error:
            yield f"{cell}: all acked by {seconds(last_ack)}, but fsynced twice at {seconds(cell.row.synced_us)}"


def stored_once(case: Case) -> Iterator[str]:
    for cell in case.cells.values():
        if cell.row is not None and cell.row.repeats:
            yield f"{cell}: {cell.row.repeats} readings are twice in one log"
        listings = Counter((reading.seat, reading.slot) for reading in cell.listed)
        for slot, copies in cell.copies.items():
            if len({(copy.gateway, values(copy)) for copy in copies}) * max(listings[slot], 1) < len(copies):
                yield f"{name(copies[0])}: twice in one log"


def stored_as_sampled(case: Case) -> Iterator[str]:
    for cell in retained(case):
        expected, unlisted = cell.expected()
        surplus = cell.stored.readings - expected.readings
        if surplus > unlisted or (surplus == 0 and cell.stored != expected):
            yield f"{cell}: storage has {cell.stored}, and should have {expected}"
        elif cell.stored.readings == cell.sampled.readings and cell.stored != cell.sampled:
            yield f"{cell}: storage has {cell.stored}, but devices sampled {cell.sampled}"
        sampled = {(r.seat, r.slot, values(r)) for r in cell.listed}
        for r in cell.listed:
            valid = 40_000 <= r.frequency_mhz <= 60_000 and abs(r.power_w) <= 1_000_000
            for c in cell.copies_of(r):
                if not valid or r.outcome == "invalid":
                    yield f"{name(r)}: gateway {c.gateway} stored an invalid reading"
            # Only a traced device's acked readings are listed, and then so are all its others.
            for c in cell.copies.get((r.seat, r.slot), []) if r.outcome == "acked" else []:
                if (c.seat, c.slot, values(c)) not in sampled:
                    yield f"{name(r)}: sampled as {values(r)}, but stored as {c}"
        for seat, slot in cell.copies.keys() - {(r.seat, r.slot) for r in cell.listed}:
            yield f"{name(cell.copies[seat, slot][0])}: stored, but never sampled"


def refused_with_reason(case: Case) -> Iterator[str]:
    for w in case.record.windows:
        settled = w.acked + w.refused + w.forgotten + w.held + w.unreachable
        if settled != w.sampled:
            yield f"feeder {w.feeder}, window {w.window}: {w.sampled} sampled, but {settled} have an outcome"
        if w.refused_valid:
            yield f"feeder {w.feeder}, window {w.window}: {w.refused_valid} valid readings were refused"


def backlog_drains(case: Case) -> Iterator[str]:
    """Gateways and relays that were never struck need no coordinator for that."""
    struck = any(name.startswith(("gateway", "relay")) for f in case.record.faults for name in f.nodes + f.peers)
    if not struck or case.health.at(case.record.ended_us).can_save():
        for w in case.record.windows:
            if w.held:
                yield f"feeder {w.feeder}, window {w.window}: {w.held} readings were still unacked at the end"
