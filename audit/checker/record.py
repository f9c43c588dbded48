"""Loads a record. Every point in time becomes microseconds since the scenario's start."""

import json
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from . import rows
from .parallel import results
from .tables import BadRecord, Row, Shelf, table

MS, SECOND, WINDOW, NEVER = 1_000, 1_000_000, 200_000, 2**62
LEAD_IN = 10

Json = dict[str, Any]
Key = TypeVar("Key", bound=Hashable)
T = TypeVar("T")


@dataclass(frozen=True)
class Fault:
    do: str
    at_us: int
    until_us: int
    nodes: list[str]
    peers: list[str] = field(default_factory=list)
    direction: str = "both"
    delay_us: int = 0
    disk: str = "intact"
    failed: str | None = None
    devices: int = 0
    restarts: dict[str, int] = field(default_factory=dict)

    @property
    def damaged(self) -> bool:
        return self.disk != "intact"


@dataclass(frozen=True)
class Record:
    """The parts' tables are joined, and their steps numbered through. `read_windows` fills the last six."""

    folder: Path
    run: Json
    report: Json | None
    parts: list[Json]
    faults: list[Fault]
    grants: list[rows.Grant]
    signed: list[rows.Signed]
    disks: list[rows.Disk]
    events: list[rows.Event]
    commands: list[rows.Command]
    reversions: list[rows.Reversion]
    steps: list[rows.Step]
    responses: list[rows.Response]
    trips: list[rows.Trip]
    offered: list[rows.Offered]
    shifts: list[rows.Shift]
    heard: list[rows.Heard]
    frequency: list[rows.Frequency]
    delays: list[rows.Delay]
    glides: list[rows.Glide]
    acts: list[rows.Act]
    wrong_ways: list[rows.WrongWay]
    claims: list[rows.Claim]
    pages: list[rows.Page]
    sealed: list[rows.Sealed]
    past_files: list[rows.PastFile]
    past_minutes: list[rows.PastMinute]
    shelves: dict[Path, Shelf]
    published: list[rows.Published] = field(default_factory=list)
    stored: list[rows.Stored] = field(default_factory=list)
    copies: list[rows.Copy] = field(default_factory=list)
    windows: list[rows.Window] = field(default_factory=list)
    readings: list[rows.Reading] = field(default_factory=list)
    lead_in: list[rows.Window] = field(default_factory=list)
    """The rows of `windows` for the 2 s before them."""

    @property
    def duration_us(self) -> int:
        return round(float(self.run["duration_s"]) * SECOND)

    @property
    def ended_us(self) -> int:
        return int(max(part["ended_us"] - zero(self.run, part["host"]) for part in self.parts))

    @property
    def meter_delay_us(self) -> int:
        """0, unless most meters average or hold."""
        return int(max(part["meter_delay_us"] for part in self.parts))

    @property
    def scenario(self) -> Json:
        return tomllib.loads(self.run["scenario"])

    def region_of(self, feeder: int) -> int:
        return int(self.run["feeders"][feeder]["region"])

    def feeders_of(self, region: int) -> list[int]:
        return [number for number, feeder in enumerate(self.run["feeders"]) if feeder["region"] == region]

    def lag_us(self, share: float) -> int:
        """How late the simulator ran, at this quantile."""
        return quantile(((row.up_to_us, row.waits) for row in self.delays if row.wait == "lag"), share)


def quantile(histogram: Iterable[tuple[int, int]], share: float) -> int:
    """Of (value, count) pairs, and 0 if there are none."""
    pairs = sorted(histogram)
    left = share * sum(count for _, count in pairs)
    for value, count in pairs:
        if (left := left - count) <= 0:
            return value
    return 0


def group(items: Iterable[T], key: Callable[[T], Key]) -> dict[Key, list[T]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return dict(groups)


def seconds(us: int) -> str:
    return f"{us / SECOND:.3f} s"


def zero(run: Json, host: str) -> int:
    return int(run["hosts"][host]["zero_us"])


def document(path: Path) -> Json:
    try:
        return dict(json.loads(path.read_text()))
    except (OSError, ValueError) as error:
        raise BadRecord(f"{path}: {error}") from error


def fault(entry: Json, zero_us: int) -> Fault:
    return Fault(
        do=entry["do"],
        at_us=entry["at_us"] - zero_us,
        until_us=NEVER if entry["until_us"] is None else entry["until_us"] - zero_us,
        nodes=entry["nodes"],
        peers=entry["from"],
        direction=entry["direction"] or "both",
        delay_us=round((entry["delay_ms"] or 0) * MS),
        disk=entry["disk"] or "intact",
        failed=entry["failed"],
        devices=entry["devices"],
        restarts={node: at_us - zero_us for node, at_us in entry["restarts"].items()},
    )


def part_table(folder: Path, run: Json, name: str, kind: type[Row]) -> list[list[Row]]:
    """One list of rows for each part."""
    homes = [folder / "devices" / part for part in run["parts"]]
    return [table(at, name, kind, zero(run, document(at / "part.json")["host"])) for at in homes]


def joined(folder: Path, run: Json, name: str, kind: type[Row]) -> list[Row]:
    return [row for part in part_table(folder, run, name, kind) for row in part]


def pooled_trips(folder: Path, run: Json, steps: list[list[rows.Step]]) -> list[rows.Trip]:
    """One histogram for each step of a region, under one part's number for it. Apart, they outgrow all other tables."""
    numbers: dict[tuple[int, int], int] = {}
    pooled = Counter[tuple[int, int]]()
    for n, part in enumerate(run["parts"]):
        number = {s.step: numbers.setdefault((s.region, round(s.at_us, -3)), s.step * len(steps) + n) for s in steps[n]}
        for trip in table(folder / "devices" / part, "trips", rows.Trip, 0):
            pooled[number[trip.step], trip.trip_us] += trip.devices
    return [rows.Trip(*key, devices) for key, devices in pooled.items()]


def read(folder: Path, jobs: int) -> Record:
    """The tables that have a `window` column are only shelved."""
    run = document(folder / "run.json")
    if run.get("version") != 2:
        raise BadRecord(f"{folder}: the audit reads version 2, not {run.get('version')}")
    paths = [folder / f"{name}.csv.gz" for name in ("published", "stored", "copies")]
    paths += [folder / "devices" / at / f"{name}.csv.gz" for name in ("windows", "readings") for at in run["parts"]]
    shelves = {shelf.path: shelf for shelf in results([partial(Shelf, path) for path in paths], jobs)}
    steps = part_table(folder, run, "steps", rows.Step)
    responses = part_table(folder, run, "responses", rows.Response)
    count, zero_us = len(steps), zero(run, run["host"])
    return Record(
        folder=folder,
        run=run,
        report=document(report) if (report := folder.parent / "report.json").exists() else None,
        parts=[document(folder / "devices" / part / "part.json") for part in run["parts"]],
        faults=[fault(entry, zero_us) for entry in run["faults"]],
        grants=[g._replace(at_us=g.at_us - zero(run, g.host)) for g in table(folder, "grants", rows.Grant, 0)],
        signed=[s._replace(at_us=s.at_us - zero(run, s.host)) for s in table(folder, "signed", rows.Signed, 0)],
        disks=table(folder, "disks", rows.Disk, 0),
        events=joined(folder, run, "events", rows.Event),
        commands=joined(folder, run, "commands", rows.Command),
        reversions=joined(folder, run, "reversions", rows.Reversion),
        steps=[r._replace(step=r.step * count + n) for n, part in enumerate(steps) for r in part],
        responses=[r._replace(step=r.step * count + n) for n, part in enumerate(responses) for r in part],
        trips=pooled_trips(folder, run, steps),
        offered=joined(folder, run, "offered", rows.Offered),
        shifts=joined(folder, run, "shifts", rows.Shift),
        heard=joined(folder, run, "heard", rows.Heard),
        frequency=joined(folder, run, "frequency", rows.Frequency),
        delays=joined(folder, run, "delays", rows.Delay),
        glides=joined(folder, run, "glides", rows.Glide),
        acts=joined(folder, run, "acts", rows.Act),
        wrong_ways=joined(folder, run, "wrong_ways", rows.WrongWay),
        claims=table(folder, "claims", rows.Claim, zero_us),
        pages=table(folder, "pages", rows.Page, zero_us),
        sealed=table(folder, "sealed", rows.Sealed, zero_us),
        past_files=table(folder, "past_files", rows.PastFile, 0) if run["history"] else [],
        past_minutes=table(folder, "past_minutes", rows.PastMinute, 0) if run["history"] else [],
        shelves=shelves,
    )


def shelved(record: Record, name: str, kind: type[Row], only: range) -> list[Row]:
    """From the servers' table of that name, or from every part's."""
    run = record.run
    hosts = {record.folder: run["host"]}
    hosts |= {record.folder / "devices" / at: part["host"] for at, part in zip(run["parts"], record.parts, strict=True)}
    shelves = (shelf for path, shelf in record.shelves.items() if path.name == f"{name}.csv.gz")
    return [row for shelf in shelves for row in shelf.rows(kind, zero(run, hosts[shelf.path.parent]), only)]


def read_windows(record: Record, only: range) -> Record:
    """Adds some windows' rows. A long drill of a large fleet doesn't fit in memory at once."""
    return replace(
        record,
        published=shelved(record, "published", rows.Published, only),
        stored=shelved(record, "stored", rows.Stored, only),
        copies=shelved(record, "copies", rows.Copy, only),
        windows=shelved(record, "windows", rows.Window, only),
        readings=shelved(record, "readings", rows.Reading, only),
        lead_in=shelved(record, "windows", rows.Window, range(only.start - LEAD_IN, only.start)),
    )


def sampled_windows(record: Record) -> set[int]:
    return {w for path, shelf in record.shelves.items() if path.name == "windows.csv.gz" for w in shelf.sizes}


def first_window(record: Record) -> int:
    """The window in which the scenario starts."""
    if not (sampled := sampled_windows(record)):
        raise BadRecord(f"{record.folder}: no device took a reading")
    row = shelved(record, "windows", rows.Window, range(min(sampled), min(sampled) + 1))[0]
    return row.window + -row.start_us // WINDOW


def all_readings(record: Record) -> list[rows.Reading]:
    """Those of the windows that have been read, or else the whole table, whose size the drill bounds."""
    return record.readings or shelved(record, "readings", rows.Reading, range(-NEVER, NEVER))
