"""Reads the record's gzipped tables, a column at a time."""

import csv
import gzip
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar, get_args, get_type_hints

LENGTHS_OF_TIME = {"after_us", "lasted_us", "trip_us", "up_to_us"}
COLUMN_NAMES = {"waits": "count"}  # A tuple already has a `count`.
BYTES_TO_PARSE, BYTES_TO_SORT = 200_000, 50_000_000

csv.field_size_limit(2**30)  # A claim can list every feeder.

Row = TypeVar("Row", bound=NamedTuple)


class BadRecord(Exception):
    pass


@contextmanager
def blaming(path: Path) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise BadRecord(f"{path}: {error!r}") from error


def column(name: str, hint: Any, zero_us: int, texts: Sequence[str]) -> Iterable[Any]:
    kind, *optional = get_args(hint) or (hint,)
    parse = {"true": True, "false": False}.__getitem__ if kind is bool else kind
    if name.endswith("_us") and name not in LENGTHS_OF_TIME:
        return [None if optional and not text else int(text) - zero_us for text in texts]
    return [parse(text) if text else None for text in texts] if optional else map(parse, texts)


def parse(header: list[str], batches: Iterable[list[str]], kind: type[Row], zero_us: int) -> list[Row]:
    wanted = [(header.index(COLUMN_NAMES.get(name, name)), name, hint) for name, hint in get_type_hints(kind).items()]
    found: list[Any] = []
    for lines in batches:
        texts = list(zip(*csv.reader(lines), strict=True))
        columns = [column(name, hint, zero_us, texts[at]) for at, name, hint in wanted]
        found += map(partial(tuple.__new__, kind), zip(*columns, strict=True))
    return found


def table(folder: Path, name: str, kind: type[Row], zero_us: int) -> list[Row]:
    path = folder / f"{name}.csv.gz"
    with blaming(path), gzip.open(path, "rt") as file:
        return parse(next(csv.reader(file)), iter(lambda: file.readlines(BYTES_TO_PARSE), []), kind, zero_us)


class Shelf:
    """A table with a `window` column, filed by window and still compressed, since its rows may not fit in memory."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.packs: dict[int, list[bytes]] = {}
        self.sizes = Counter[int]()
        with blaming(path), gzip.open(path, "rt") as file:
            self.header = next(csv.reader(file))
            at = self.header.index("window")
            while lines := file.readlines(BYTES_TO_SORT):
                by_window = defaultdict(list)
                for line in lines:
                    by_window[line.split(",", at + 1)[at]].append(line)
                for window, same in by_window.items():
                    self.packs.setdefault(int(window), []).append(zlib.compress("".join(same).encode(), 1))
                    self.sizes[int(window)] += len(same)

    def rows(self, kind: type[Row], zero_us: int, only: range) -> list[Row]:
        packs = (pack for window, packs in sorted(self.packs.items()) if window in only for pack in packs)
        with blaming(self.path):
            return parse(self.header, (zlib.decompress(pack).decode().splitlines() for pack in packs), kind, zero_us)
