"""A record, with what several checks derive from it."""

from bisect import bisect_right
from copy import copy
from functools import cached_property

from . import rows, tally
from .health import Health, Span
from .record import MS, Record, group

LONGEST_TRANSIT = 500 * MS


class Case:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.regions = range(record.run["regions"])
        self.health = Health(record, self.holder)
        self.shortages: dict[int, list[Span]] = {region: self.health.shortages(region) for region in self.regions}

    def with_windows(self, record: Record) -> "Case":
        """For the same record with some windows read. What follows from the faults is not worked out again."""
        case = copy(self)
        case.record = record
        return case

    @cached_property
    def cells(self) -> dict[tuple[int, int], tally.Cell]:
        return tally.cells(self.record)

    @cached_property
    def series(self) -> dict[tuple[int, int | None, int], list[rows.Published]]:
        return group(self.record.published, lambda p: (p.region, p.feeder, p.window))

    @cached_property
    def aggregates(self) -> list[tuple[rows.Published, tally.Truth]]:
        members = {region: self.record.feeders_of(region) for region in self.regions}
        sizes = [feeder["devices"] for feeder in self.record.run["feeders"]]
        found = []
        for (region, feeder, window), published in self.series.items():
            truth = tally.Truth()
            for f in members[region] if feeder is None else [feeder]:
                truth.add(sizes[f], self.cells.get((f, window)))
            found += [(p, truth) for p in published]
        return found

    @cached_property
    def leases(self) -> dict[int, list[rows.Grant]]:
        """For each region, the grants that completed a majority, in the order of time."""
        majority = self.record.run["cluster"]["coordinators"] // 2 + 1
        in_time = sorted(self.record.grants, key=lambda grant: grant.at_us)
        won = []
        for claim in group(in_time, lambda g: (g.region, g.epoch, g.controller, g.boot)).values():
            firsts = [grants[0] for grants in group(claim, lambda g: g.coordinator).values()]
            won += firsts[majority - 1 : majority]
        by_region = group(sorted(won, key=lambda grant: grant.at_us), lambda grant: grant.region)
        return {region: by_region.get(region, []) for region in self.regions}

    def holder(self, region: int, at_us: int) -> str | None:
        held = [lease for lease in self.leases[region] if lease.at_us <= at_us]
        return f"controller:{held[-1].controller}" if held else None

    @cached_property
    def stall_us(self) -> int:
        return self.record.lag_us(1.0)

    @cached_property
    def void(self) -> bool:
        return self.record.lag_us(0.99) > 5 * MS

    @cached_property
    def holdups(self) -> list[tuple[int, int, int]]:
        """From when, until when and by how much the scenario could delay a command. Late readings are no excuse."""
        return [
            (fault.at_us, fault.until_us + LONGEST_TRANSIT, LONGEST_TRANSIT if fault.do == "pause" else fault.delay_us)
            for fault in self.record.faults
            if fault.do == "pause" or (fault.do == "cut" and fault.delay_us)
            if any(name.startswith(("controller", "relay")) for name in fault.nodes)
        ]

    @cached_property
    def clock_error_us(self) -> int:
        errors = sorted(host["error_us"] for host in self.record.run["hosts"].values())
        return sum(errors[-2:]) if len(errors) > 1 else 0

    @cached_property
    def signed_us(self) -> dict[tuple[int, int, int], int]:
        return {(row.region, row.epoch, row.seq): row.at_us for row in self.record.signed}

    def issued_us(self, c: rows.Command) -> tuple[int, int]:
        """The earliest and the latest time. Only without its controller's note may a stalled simulator count."""
        noted_us = self.signed_us.get((c.region, c.epoch, c.seq))
        latest = c.received_us if noted_us is None else min(noted_us, c.received_us)
        transit = sum(delay for start, end, delay in self.holdups if start <= c.received_us <= end)
        transit += self.stall_us * (self.void and noted_us is None)
        earliest = min(latest, c.received_us - min(transit, LONGEST_TRANSIT))
        return earliest - self.clock_error_us, latest + self.clock_error_us

    @cached_property
    def courses(self) -> dict[int, tuple[list[int], list[float]]]:
        """For each region, when its true frequency changed, and its values before and after."""
        changes = group(sorted(self.record.frequency), lambda row: row.region)
        return {
            region: ([row.at_us for row in course], [50.0] + [row.hz for row in course])
            for region in self.regions
            for course in [changes.get(region, [])]
        }

    def frequency_range(self, region: int, since_us: int, until_us: int) -> tuple[float, float]:
        times, values = self.courses[region]
        seen = values[bisect_right(times, since_us) : bisect_right(times, until_us) + 1]
        return min(seen), max(seen)

    def law(self, region: int, hz: float) -> float:
        law = self.record.run["laws"][region]
        off_mhz = (hz - 50) * 1000
        share = (abs(off_mhz) - law["deadband_mhz"]) / (law["full_mhz"] - law["deadband_mhz"])
        return float(min(max(share, 0), 1) * (-1000 if off_mhz > 0 else 1000))
