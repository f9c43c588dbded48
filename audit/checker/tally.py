"""The tallies of rig/record/README.md, and a record's readings gathered by feeder and window."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import reduce
from typing import NamedTuple

from . import rows
from .record import NEVER, SECOND, Record

M = 2**64


class Tally(NamedTuple):
    readings: int = 0
    watt_eighths: int = 0
    frequency_sum_mhz: int = 0
    checksum: int = 0


NOTHING = Tally()


def plus(a: Tally, b: Tally) -> Tally:
    return b if a is NOTHING else Tally(a[0] + b[0], a[1] + b[1], a[2] + b[2], (a[3] + b[3]) % M)


def total(tallies: Iterable[Tally]) -> Tally:
    return reduce(plus, tallies, NOTHING)


def mix(x: int) -> int:
    product = (x + 1) * 0x9E3779B97F4A7C15 % M
    return product ^ product >> 32


def tally(r: rows.Reading) -> Tally:
    eighths = r.interval_ms // 25
    packed = r.seat | r.slot << 24 | eighths << 28 | r.state << 32 | r.frequency_mhz << 40
    return Tally(1, r.power_w * eighths, r.frequency_mhz, mix(mix(packed) ^ r.power_w % 2**32))


def is_traced(seed: int, one_in: int, feeder: int, seat: int) -> bool:
    return mix(mix(seed ^ (feeder << 24 | seat))) % one_in == 0


def values(r: rows.Reading | rows.Copy) -> tuple[int, int, int, int]:
    return r.interval_ms, r.power_w, r.frequency_mhz, r.state


def name(r: rows.Reading | rows.Copy) -> str:
    return f"feeder {r.feeder}, window {r.window}, seat {r.seat}, slot {r.slot}"


@dataclass(slots=True)
class Cell:
    """One feeder in one window."""

    feeder: int
    window: int
    parts: list[rows.Window] = field(default_factory=list)
    row: rows.Stored | None = None
    listed: list[rows.Reading] = field(default_factory=list)
    copies: dict[tuple[int, int], list[rows.Copy]] = field(default_factory=dict)
    sampled: Tally = NOTHING
    acked: Tally = NOTHING
    stored: Tally = NOTHING
    deleted: bool = False

    def __str__(self) -> str:
        return f"feeder {self.feeder}, window {self.window}"

    def copies_of(self, reading: rows.Reading) -> list[rows.Copy]:
        """A slot can hold several readings, as after time has resumed too soon. Their values tell them apart.

        If those are the same by chance, an unacked reading is not one that was on a disk well before it was sampled.
        """
        same = [copy for copy in self.copies.get((reading.seat, reading.slot), []) if values(copy) == values(reading)]
        # A sealed file doesn't tell its fsyncs, and lists them as before the drill.
        is_older = any(0 < (copy.synced_us or 0) < reading.sampled_us - SECOND for copy in same)
        return [] if is_older and reading.outcome != "acked" else same

    def expected(self) -> tuple[Tally, int]:
        """What storage must hold, and how many unlisted, unacked readings it may hold besides."""
        if not self.listed:
            return self.acked, self.sampled.readings - self.acked.readings
        unacked = [reading for reading in self.listed if reading.outcome != "acked"]
        kept = [tally(reading) for reading in unacked if self.copies_of(reading)]
        return total([self.acked, *kept]), self.sampled.readings - self.acked.readings - len(unacked)


@dataclass(slots=True)
class Truth:
    """What an aggregate may say. Where retention has deleted the readings, all that were sampled may count."""

    most: Tally = NOTHING
    acked: int = 0
    devices: int = 0
    uncovered: int = 0
    enrolled: int = 0
    exact: bool = True
    start_us: int = -NEVER
    synced_us: int = -NEVER

    def add(self, enrolled: int, cell: Cell | None) -> None:
        self.enrolled += enrolled
        if cell is not None:
            self.most = plus(self.most, cell.sampled if cell.deleted else cell.stored)
            self.acked += cell.acked.readings
            self.devices += cell.sampled.readings if cell.deleted else cell.row.devices if cell.row else 0
            self.uncovered += cell.row.uncovered if cell.row and not cell.deleted else 0
            self.exact &= not cell.deleted
            if cell.parts and cell.row is not None and cell.row.synced_us is not None:
                self.start_us = cell.parts[0].start_us
                self.synced_us = max(self.synced_us, cell.row.synced_us)


def cells(record: Record) -> dict[tuple[int, int], Cell]:
    found: dict[tuple[int, int], Cell] = {}

    def at(feeder: int, window: int) -> Cell:
        if (feeder, window) not in found:
            found[feeder, window] = Cell(feeder, window, deleted=window < record.run["retained_from_window"])
        return found[feeder, window]

    for w in record.windows:
        cell = at(w.feeder, w.window)
        cell.parts.append(w)
        sampled = Tally(w.sampled, w.sampled_watt_eighths, w.sampled_frequency_sum_mhz, w.sampled_checksum)
        acked = Tally(w.acked, w.acked_watt_eighths, w.acked_frequency_sum_mhz, w.acked_checksum)
        cell.sampled, cell.acked = plus(cell.sampled, sampled), plus(cell.acked, acked)
    for s in record.stored:
        cell = at(s.feeder, s.window)
        cell.row, cell.stored = s, Tally(s.readings, s.watt_eighths, s.frequency_sum_mhz, s.checksum)
    for reading in record.readings:
        at(reading.feeder, reading.window).listed.append(reading)
    for copy in record.copies:
        at(copy.feeder, copy.window).copies.setdefault((copy.seat, copy.slot), []).append(copy)
    return found
