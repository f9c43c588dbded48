"""What the scenario left working, and so when a promise of liveness or speed is excused."""

from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import groupby, pairwise

from .record import MS, NEVER, SECOND, Fault, Record

Span = tuple[int, int]
HALTS = ("kill", "stop", "pause")
GRACE = 2 * SECOND
TAKEOVER = 500 * MS
NEW_RELAYS = 5 * SECOND - GRACE
"""After this and the grace, a device that has lost both of its relays must have found another."""


def overlaps(spans: Iterable[Span], start: int, end: int) -> bool:
    return any(since <= end and start <= until for since, until in spans)


def names(node: str, listed: list[str]) -> bool:
    return node in listed or node.partition(":")[0] in listed


def relearned_us(record: Record, fault: Fault) -> int:
    """A coordinator with a damaged disk may have forgotten an epoch. It counts 2 s after a majority could tell it."""
    if not fault.damaged:
        return fault.until_us
    count, halts = record.run["cluster"]["coordinators"], [f for f in record.faults if f.do in HALTS]
    for at_us in sorted(f.until_us for f in halts if f.until_us >= fault.until_us):
        away = {node for f in halts if f is fault or f.at_us <= at_us < f.until_us for node in f.nodes}
        if count - sum(node.startswith("coordinator") for node in away) > count // 2:
            return at_us + GRACE
    return NEVER


def rejoined_us(record: Record, fault: Fault) -> int:
    """From when such a coordinator serves maps again. That may be sooner than its leases can be demanded.

    A restore of most coordinators starts under the emergency stop, but readings must be saved and published.
    """
    halts = [f for f in record.faults if f.do in ("kill", "stop") and f.at_us <= fault.until_us < f.until_us + SECOND]
    everyone = len({node for f in halts for node in f.nodes}) == sum(record.run["cluster"].values())
    by_the_book = [max(f.until_us for f in halts)] if everyone and fault.disk in ("old", "torn") else []
    grants = (g.at_us for g in record.grants if f"coordinator:{g.coordinator}" in fault.nodes)
    seen = [at_us for at_us in grants if at_us > fault.until_us]
    return min([relearned_us(record, fault), *(at_us + GRACE for at_us in by_the_book + seen)])


class Moment:
    """The cluster under one set of faults. A delayed link is not a healthy one, so it counts as cut."""

    def __init__(self, record: Record, at_us: int) -> None:
        self.record = record
        self.active = [fault for fault in record.faults if fault.at_us <= at_us < fault.until_us]
        halts = (fault for fault in self.active if fault.do in HALTS and fault.at_us + NEW_RELAYS <= at_us)
        self.long_gone = {node for fault in halts for node in fault.nodes}
        self.cuts = [fault for fault in self.active if fault.do == "cut"]
        back = [fault for fault in record.faults if fault.damaged and fault.until_us <= at_us]
        self.relearning = {node for fault in back if at_us < relearned_us(record, fault) for node in fault.nodes}
        self.rejoining = {node for fault in back if at_us < rejoined_us(record, fault) for node in fault.nodes}

    def under(self, node: str, *kinds: str) -> bool:
        return any(fault.do in kinds and node in fault.nodes for fault in self.active)

    def running(self, role: str) -> list[str]:
        nodes = (f"{role}:{number}" for number in range(self.record.run["cluster"][role + "s"]))
        return [node for node in nodes if not self.under(node, *HALTS)]

    def linked(self, a: str, b: str) -> bool:
        def severs(cut: Fault, near: str, far: str) -> bool:
            return near in cut.nodes and (not cut.peers or names(far, cut.peers))

        return a == b or not any(severs(cut, a, b) or severs(cut, b, a) for cut in self.cuts)

    def reaches_majority(self, node: str, writable: bool = False) -> bool:
        unready = self.relearning if node.startswith("controller") else self.rejoining
        voters = [c for c in self.running("coordinator") if c not in unready and self.linked(node, c)]
        if writable:
            voters = [c for c in voters if not self.under(c, "slow_disk", "full_disk")]
        majority = self.record.run["cluster"]["coordinators"] // 2 + 1
        return any(sum(self.linked(leader, c) for c in voters) >= majority for leader in voters)

    def controllers(self, region: int, writable: bool = False) -> list[str]:
        """Those that could serve the region. A relay is enough for input, since it carries votes."""
        feeders = (self.record.run["feeders"][f] for f in self.record.feeders_of(region))
        pairs = {frozenset(f"relay:{number}" for number in feeder["relays"]) for feeder in feeders}
        relays = [relay for relay in self.running("relay") if self.linked(relay, "devices")]
        return [
            controller
            for controller in self.running("controller")
            if self.reaches_majority(controller, writable)
            for usable in [[relay for relay in relays if self.linked(controller, relay)]]
            if usable and all(pair & set(usable) or pair <= self.long_gone for pair in pairs)
        ]

    def gateways(self) -> list[str]:
        """Those that hear devices and have another to copy to."""
        placed = [gateway for gateway in self.running("gateway") if self.reaches_majority(gateway)]
        heard = [gateway for gateway in placed if self.linked(gateway, "devices")]
        return [a for a in heard if any(a != b and self.linked(a, b) for b in heard)]

    def aggregators(self) -> list[str]:
        placed = [aggregator for aggregator in self.running("aggregator") if self.reaches_majority(aggregator)]
        gateways = self.gateways()
        return [a for a in placed if sum(self.linked(a, gateway) for gateway in gateways) >= 2]

    def can_save(self) -> bool:
        writable = [gateway for gateway in self.gateways() if not self.under(gateway, "full_disk")]
        return len(writable) >= 2 and any(self.reaches_majority(gateway, True) for gateway in writable)


class Health:
    def __init__(self, record: Record, holder: Callable[[int, int], str | None]) -> None:
        self.record, self.holder = record, holder
        changes = {at for f in record.faults for at in (f.at_us, f.until_us, relearned_us(record, f))}
        changes |= {rejoined_us(record, f) for f in record.faults if f.damaged}
        changes |= {f.at_us + NEW_RELAYS for f in record.faults if any(node.startswith("relay") for node in f.nodes)}
        times = sorted({-NEVER, NEVER} | {at for at in changes if at < NEVER})
        self.periods = [(start, end, Moment(record, start)) for start, end in pairwise(times)]

    @cached_property
    def without_aggregator(self) -> list[Span]:
        return self.whenever(lambda moment: not moment.aggregators())

    @cached_property
    def without_loads(self) -> list[Span]:
        """When some controller could not hear how loaded the feeders were."""
        return self.whenever(
            lambda m: not all(any(m.linked(a, c) for a in m.aggregators()) for c in m.running("controller"))
        )

    @cached_property
    def sites_can_save(self) -> bool:
        """At all times, gateways in two sites could take a reading's copies."""

        def in_two_sites(moment: Moment) -> bool:
            able = [g for g in moment.gateways() if not moment.under(g, "full_disk", "slow_disk")]
            return any(site(a) != site(b) and moment.linked(a, b) for a in able for b in able)

        def site(node: str) -> int:
            return int(node.partition(":")[2]) % int(self.record.run["sites"])

        return all(in_two_sites(moment) for _, _, moment in self.periods)

    def at(self, at_us: int) -> Moment:
        return Moment(self.record, at_us)

    def whenever(self, holds: Callable[[Moment], bool]) -> list[Span]:
        return [(start, end + GRACE) for start, end, moment in self.periods if holds(moment)]

    def holder_faults(self, region: int) -> Iterator[tuple[int, int, str]]:
        """When the scenario disabled the region's controller, until when, and which one it was."""
        able = [(start, moment.controllers(region)) for start, _, moment in self.periods]
        for (_, before), (start, after) in pairwise(able):
            for node in set(before) - set(after):
                if node in (self.holder(region, start), self.holder(region, start + 50 * MS)):
                    yield start, next((at for at, nodes in able if at > start and node in nodes), NEVER), node

    def silences(self, region: int) -> list[Span]:
        """When none of the region's samples were getting through."""
        spans, reached = [], -NEVER
        for row in sorted(row for row in self.record.heard if row.region == region):
            if row.from_us > reached:
                spans.append((reached, row.from_us))
            reached = max(reached, row.until_us)
        return [*spans, (reached, NEVER)]

    def unowed(self, region: int) -> list[Span]:
        """When the scenario had disturbed every device of the region."""
        spans, owed, since = [], 0, -NEVER
        shifts = sorted((row for row in self.record.shifts if row.region == region), key=lambda row: row.at_us)
        for at_us, rows in groupby(shifts, lambda row: row.at_us):
            if not owed:
                spans.append((since, at_us))
            owed, since = owed + sum(row.change for row in rows), at_us
        return spans if owed else [*spans, (since, NEVER)]

    @cached_property
    def untimed(self) -> list[Span]:
        """From a power cut of all coordinators until relays hear the devices again, cluster time may be behind."""
        deaf = self.whenever(lambda m: not any(m.linked(relay, "devices") for relay in m.running("relay")))
        deaf += [span for region in range(self.record.run["regions"]) for span in self.unowed(region)]
        spans = []
        for start, end in self.whenever(lambda m: not m.running("coordinator")):
            for since, until in sorted(deaf):
                if since <= end:
                    end = max(end, until)
            spans.append((start, end))
        return spans

    def shortages(self, region: int) -> list[Span]:
        """When too little was left to control the region, and 2 s after."""
        spans = self.whenever(lambda m: not (m.controllers(region) and m.aggregators()))
        for start, end, moment in self.periods:
            needs_epoch = self.holder(region, start) not in moment.controllers(region)
            if needs_epoch and start >= 0 and not moment.controllers(region, writable=True):
                spans.append((start, end + GRACE))
        return spans + [(start, end + GRACE * (start > -NEVER)) for start, end in self.silences(region)]
