"""Counts the copies of readings on gateways' disks, by the formats in crates/store/README.md."""

import collections
import contextlib
import os
from pathlib import Path

from .wire import number
from .world import MY_FEEDERS

SEATS = 512  # The most on one of my feeders.
Span = tuple[int, int]  # Feeder and span.
Plane = tuple[int, int, int]  # Feeder, span, and place in the span.
Snapshot = list[
    tuple[int, int, str]
]  # For each file: an open descriptor, its length then, and its name if it is sealed.


def varints(data: bytes, at: int, count: int) -> tuple[list[int], int]:
    values = []
    for _ in range(count):
        value = shift = 0
        while True:
            value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                break
        values.append(value)
    return values, at


def planes(data: bytes) -> list[tuple[int, Plane, int]]:
    """Of a segment: each plane of my feeders with the end of its block, and a bit for each of its seats."""
    found, start = [], 0
    while data[start : start + 4] == b"\xd7NB\x04":
        end = start + number(data[start + 8 : start + 12])
        if not start + 12 < end <= len(data):
            break  # Torn, or being written.
        (feeder, span, count), at = varints(data, start + 12, 3)
        for _ in range(count if feeder in MY_FEEDERS else 0):
            (place, readings, *_), at = varints(data, at, 11)
            at += 2
            for _ in range(2):
                (outliers,), at = varints(data, at, 1)
                at += 2 * bool(outliers)
            (size,), at = varints(data, at + 8, 1)
            if size % 2:
                seats, seat, gaps, at = 0, -1, varints(data, at, readings)[0], at + size // 2
                for gap in gaps:
                    seat += gap + 1
                    seats |= 1 << seat
            else:
                (words,), at = varints(data, at, 1)
                seats, at = number(data[at : at + size // 2]) << 64 * words, at + size // 2
            assert seats.bit_count() == readings, "a block is not as crates/store/README.md says"
            found.append((end, (feeder, span, place), seats))
        start = end
    return found


def sealed(data: bytes) -> list[tuple[int, int, int]]:
    """Of a sealed file: the feeder, span and readings of each block."""
    assert data[-4:] == b"\xd7NS\x02", "a sealed file is not as crates/store/README.md says"
    index = data[-12 - number(data[-8:-4]) : -12]
    (first, _, _, feeders), at = varints(index, 8, 4)
    found, span, at = [], first // 50, varints(index, at, feeders)[1]
    while at < len(index):
        (step, feeder, readings, _), at = varints(index, at, 4)
        span, at = span + step, at + 4
        found.append((feeder, span, readings))
    return found


class Disks:
    """Files are only ever appended to, so a snapshot is their lengths. They are read after the run."""

    def __init__(self) -> None:
        self.open: dict[int, int] = {}
        self.logs: dict[int, tuple[list[tuple[int, Plane, int]], dict[Span, int]]] = {}
        self.files: dict[int, list[tuple[int, int, int]]] = {}

    def snapshot(self, data: Path) -> Snapshot:
        files = []
        for pattern in ("readings-*.seg", "readings-*.sealed"):  # In this order, since readings move that way.
            for path in data.glob(pattern):
                with contextlib.suppress(FileNotFoundError):
                    stat = os.fstat(fd := os.open(path, os.O_RDONLY))
                    if self.open.setdefault(stat.st_ino, fd) != fd:
                        os.close(fd)
                    files.append((self.open[stat.st_ino], stat.st_size, path.name if path.suffix == ".sealed" else ""))
        return files

    def in_log(self, fd: int, length: int) -> dict[Span, int]:
        """A bit for each reading in that much of a segment. The lengths asked for may only rise."""
        if fd not in self.logs:
            self.logs[fd] = planes(os.pread(fd, os.fstat(fd).st_size, 0))[::-1], {}
        left, bits = self.logs[fd]
        while left and left[-1][0] <= length:
            _, (feeder, span, place), seats = left.pop()
            assert seats < 1 << SEATS
            bits[feeder, span] = bits.get((feeder, span), 0) | seats << (place % 8 * 50 + place // 8) * SEATS
        return bits

    def in_sealed(self, fd: int) -> list[tuple[int, int, int]]:
        if fd not in self.files:
            self.files[fd] = sealed(os.pread(fd, os.fstat(fd).st_size, 0))
        return self.files[fd]

    def twice(self, gateways: list[Snapshot], feeders: list[int]) -> dict[Span, int]:
        """How many readings are on two of these gateways. Where one has a sealed file, it goes by their counts."""
        held: dict[Span, list[list[int]]] = collections.defaultdict(lambda: [[0, 0] for _ in gateways])
        names: collections.Counter[str] = collections.Counter()
        doubled: collections.Counter[Span] = collections.Counter()  # A supplement and its file may have other holders.
        for n, files in enumerate(gateways):
            for fd, length, name in files:
                names[name] += 1
                for feeder, span, readings in self.in_sealed(fd) if name else ():
                    if feeder in feeders:
                        held[feeder, span][n][1] += readings
                        doubled[feeder, span] += readings * (names[name] == 2)
                for key, bits in () if name else self.in_log(fd, length).items():
                    if key[0] in feeders:
                        held[key][n][0] |= bits
        found = {}
        for key, holders in held.items():
            once = both = 0
            for bits, _ in holders:
                once, both = (once | bits, both | once & bits) if bits else (once, both)
            found[key] = both.bit_count()
            if any(readings for _, readings in holders):
                found[key] = max(
                    found[key],
                    doubled[key],
                    sorted([0, *(bits.bit_count() + readings for bits, readings in holders)])[-2],
                )
        return found

    def close(self) -> None:
        for fd in self.open.values():
            os.close(fd)
