#!/usr/bin/env python3
"""A home battery that joins a Nordlicht cluster, written from docs/protocol.md alone.

    nordlicht device-keys --dir DIR 900000 > keys.json
    examples/device.py keys.json

It prints what it does as JSON lines. It talks to the servers directly or through a tunnel, and has no concentrator.
Its battery is made up, and its meter reads 50 Hz or what `--meter FILE` says. All times are microseconds.
"""

import argparse
import contextlib
import ipaddress
import json
import os
import random
import struct
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from pyaegis import Aegis128L, DecryptionError

from uplink import Uplink

Address = tuple[str, int]

MS, SECOND, WINDOW = 1_000, 1_000_000, 200_000
READING, ACK, JOIN, ROUTE, HELLO, WELCOME = 0x10, 0x20, 0x30, 0x40, 0x54, 0x60
COMMAND, KEY_LIST, HEADROOM, VOTE, BATCH, LIVE_BATCH = 0x80, 0x90, 0xB0, 0xC0, 0xE0, 0xF0
REMINDER = 0x5E
STRETCH = 25
HELD = 0x80
RECALL = (2**32 - 1, 0)
LENGTHS = {ACK: 58, ROUTE: 76, WELCOME: 162, KEY_LIST: 135}
VERDICTS = ("saved", "too_old", "future_dated", "invalid", "not_enrolled", "moved")
BATTERY, FOLLOWING, OVERRULING = 0, 0x04, 0x84
ARMED, DISARMED, STOPPED = range(3)
CIPHER = Aegis128L(tag_size=16)


def seal(key: bytes, header: bytes, plaintext: bytes = b"") -> bytes:
    header = header.ljust(16, b"\0")
    return header + bytes(CIPHER.encrypt(key, header, plaintext))


def frames(datagram: bytes) -> Iterator[bytes]:
    while datagram and len(datagram) >= (length := LENGTHS.get(datagram[0] & 0xF0, 2**16)):
        yield datagram[:length]
        datagram = datagram[length:]


def is_signed(message: bytes, key: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(message[-64:], message[:-64])
    except (InvalidSignature, ValueError):
        return False
    return True


def number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def clamp(order: int) -> int:
    return max(-1000, min(order, 1000))


def has_changed(old: Iterable[int], new: Iterable[int]) -> bool:
    return any(abs(now - then) > max(50, abs(then) // 20) for then, now in zip(old, new, strict=True))


def fast(span: int) -> int:
    """The most that another clock can advance while ours advances by `span`."""
    return span + span // 499


def slow(span: int) -> int:
    """The least."""
    return span - span // 499 - 1


def addresses(data: bytes) -> list[Address]:
    found = ((ipaddress.IPv6Address(ip), port) for ip, port in struct.iter_unpack("<16sH", data))
    return [(str(ip.ipv4_mapped or ip), port) for ip, port in found]


@dataclass(frozen=True)
class Seat:
    feeder: int
    index: int

    def __bytes__(self) -> bytes:
        return self.feeder.to_bytes(2, "little") + self.index.to_bytes(3, "little")

    def phase_ms(self) -> int:
        return ((self.index + self.feeder * 7919) * 0x9E3779B9 % 2**32) * 200 >> 32

    def greeting_offset(self) -> int:
        return self.feeder * 61 + self.index // 2000 * 7 + self.phase_ms() // 20 * 110


@dataclass(frozen=True)
class Command:
    anchors: list[tuple[int, int, int]]
    limits: list[tuple[int, int, int]]
    counts: list[tuple[int, int]]
    region: int
    first_feeder: int
    last_feeder: int
    epoch: int
    seq: int
    frequency_mhz: int
    response: int
    offset: int
    boost: int
    classes: int
    quota: int
    hold_ms: int
    accept: int
    switch: int
    stamp: int
    estimate_mhz: int

    @staticmethod
    def parse(data: bytes) -> "Command | None":
        if len(data) < 119 or number(data[1:3]) != 3 or data[41] > STOPPED:
            return None
        limits_at = 55 + 20 * data[50]
        counts_at = limits_at + 6 * data[51]
        if len(data) != counts_at + 8 * data[52] + 64:
            return None
        anchors = list(struct.iter_unpack("<QQI", data[55:limits_at]))
        limits = list(struct.iter_unpack("<Hhh", data[limits_at:counts_at]))
        counts = list(struct.iter_unpack("<II", data[counts_at:-64]))
        return Command(anchors, limits, counts, *struct.unpack_from("<HHHQQHhhhBBHIBQ3xH", data, 3))

    def is_contradicted(self, frequency_mhz: int) -> bool:
        above = frequency_mhz - self.frequency_mhz
        return (self.response > 0 and above > 50) or (self.response < 0 and above < -50)

    def unheld(self) -> "Command":
        """With only the part of a held response that answers the present frequency."""
        part = next(((up_to + 2**31) % 2**32 - 2**31 for roll, up_to in self.counts if roll == 0), 0)
        return replace(self, response=part, boost=0, frequency_mhz=self.estimate_mhz)

    def order(self, feeder: int, overruled: bool) -> int:
        order = clamp(self.offset) if overruled else clamp(self.response + self.offset) + self.boost
        for limited, low, high in self.limits:
            if limited == feeder:
                order = min(max(order, low), high)
        return clamp(order)


@dataclass
class Clocks:
    """Upper bounds on the servers' clocks, which date commands. Each is kept as `reading - fast(at) + 1`."""

    bounds: dict[int, int] = field(default_factory=dict)
    of_relay: dict[Address, int] = field(default_factory=dict)
    taught: list[int] = field(default_factory=list)

    def learn(self, clock: int, reading: int, at: int) -> None:
        bound = reading - fast(at) + 1
        self.bounds[clock] = min(bound, self.bounds.get(clock, bound))

    def disprove(self, now: int, clock: int, reading: int) -> bool:
        wrong = clock in self.bounds and self.bounds[clock] + fast(now) < reading
        if wrong:
            del self.bounds[clock]
        return wrong

    def on_welcome(self, now: int, relay: Address, asked: int, clock: int, reading: int) -> None:
        if self.disprove(now, clock, reading):
            self.forget_taught()
        self.of_relay[relay] = clock
        self.learn(clock, reading, asked)
        self.prune()

    def age(self, now: int, command: Command) -> int | None:
        for clock, issued, _ in command.anchors:
            self.disprove(now, clock, issued)
        ages = [self.bounds[clock] + fast(now) - issued for clock, issued, _ in command.anchors if clock in self.bounds]
        return min(ages, default=None)

    def on_applied(self, now: int, command: Command, age: int) -> None:
        self.taught = [clock for clock, _, _ in command.anchors[:3]]
        for clock, issued, slack in command.anchors:
            self.learn(clock, issued + slack + fast(age) + 1, now)
        self.prune()

    def forget_taught(self) -> None:
        self.taught = []
        self.prune()

    def keep_relays(self, relays: list[Address]) -> None:
        self.of_relay = {relay: clock for relay, clock in self.of_relay.items() if relay in relays}
        self.prune()

    def prune(self) -> None:
        kept = {*self.of_relay.values(), *self.taught}
        self.bounds = {clock: bound for clock, bound in self.bounds.items() if clock in kept}


@dataclass
class Ticket:
    roll: int
    number: int
    until: int
    worth: tuple[int, int]

    def is_counted(self, command: Command, hold_until: int) -> bool:
        return hold_until <= self.until and any(r == self.roll and n >= self.number for r, n in command.counts)


@dataclass
class Hello:
    relay: Address
    asked: int
    worth: tuple[int, int]


class Battery:
    """The hardware. Left alone it idles, and that is its safe default."""

    kind, charge, delay_ms = BATTERY, 8, 20

    def __init__(self, meter: Path | None = None) -> None:
        self.meter = meter

    def frequency_mhz(self) -> int:
        return round(random.gauss(1000 * float(self.meter.read_text()) if self.meter else 50_000, 5))

    def power_w(self, order: int) -> int:
        baseline, up, down = self.headroom_w()
        return round(random.gauss(baseline - order * (up if order > 0 else down) / 1000, 20))

    def headroom_w(self) -> tuple[int, int, int]:
        """Its baseline, and how far it can go up and down."""
        return 0, 3_000, 3_000

    def energy_wh(self) -> tuple[int, int]:
        """What it has left for going up, and down."""
        stored = 10_000 * self.charge // 15
        return stored, 10_000 - stored


@dataclass
class Reading:
    time_ms: int
    values: bytes
    edition: int
    sent: int
    moved: bool = False
    waited: int = 0  # Windows, for its live batch.

    def stands_for(self, new: "Reading") -> bool:
        old_w, new_w = ([int.from_bytes(it.values[3:], "little", signed=True)] for it in (self, new))
        return (self.values[2], self.edition) == (new.values[2], new.edition) and not has_changed(old_w, new_w)

    def print(self) -> int:
        """What it adds to an ack's fingerprint."""
        odd = 0x9E3779B97F4A7C15
        mixed = (self.time_ms * 4 * odd ^ number(self.values)) * odd % 2**64
        return (mixed ^ mixed >> 32) * odd % 2**64 >> 32


class Device:
    """The protocol, with no socket or clock: call `receive` for each datagram, and `tick` every few ms."""

    def __init__(
        self,
        keys: dict[str, str],
        boot_count: int,
        now: int,
        send: Callable[[bytes, Address], object],
        battery: Battery,
        report: Callable[..., object],
        clock: Callable[[], int] | None = None,
    ) -> None:
        """`clock` reads the clock that gives `now`. Leave it out only where time is simulated.

        Save what `report` gets as `key_list` and as `stop`, and give it back under those names in `keys`.
        """
        self.id, self.boot_count, self.booted = int(keys["id"]), boot_count, now
        self.is_tunnelled = False
        self.flashed_keys = bytes.fromhex(keys["telemetry_key"] + keys["control_key"] + keys["spare_keys"])
        self.flashed_generation = int(keys["generation"])
        self.root_key = bytes.fromhex(keys["root_public_key"])
        self.key_list = bytes.fromhex(keys["key_list"])
        self.telemetry_key, self.control_key = self.own_keys()
        self.stopped, self.disarmed, self.disarmed_region = map(int, keys.get("stop", "0 0 0").split())
        self.send, self.battery, self.report, self.clock = send, battery, report, clock

        listed = [relay.rpartition(":") for relay in keys["relays"]]
        self.flashed_relays = [(host.strip("[]"), int(port)) for host, _, port in listed]
        self.relays: list[Address] = []
        self.gateways: list[Address] = []
        self.seat: Seat | None = None
        self.welcomed_seat: Seat | None = None
        self.feeder: int | None = None
        self.region: int | None = None
        self.clock_offset: int | None = None
        self.former_version = self.reminders = 0
        self.map_version = self.rank = self.round_trip = self.counter = 0

        self.hellos: dict[int, Hello] = {}
        self.unanswered: set[Address] = set()
        self.turned_away_by: set[Address] = set()
        self.told, self.told_stop, self.routine = (0, 0), 0, 100
        self.told_baseline: int | None = None  # Until it has changed.
        self.told_unheard, self.spare, self.came_back = False, 6, now - 1
        self.slow: set[Address] = set()
        self.unmet = 16  # The shortest period that it has greeted with since a relay last answered.
        self.hello_counter = self.failed_tries = 0
        self.window, self.welcomed, self.must_greet, self.is_prompted = -1, False, True, False
        self.joined = self.greeted = now - 60 * SECOND

        self.unacked: dict[int, Reading] = {}
        self.known: dict[int, int] = {}  # By stretch, the fingerprint of the readings that are known to be saved.
        self.sampled_window = self.next_window = self.answered_sent = self.answered_window = 0
        self.credit, self.acked, self.is_refused = 256, now, False
        self.batches = False
        self.missed_acks = False  # A summary has settled readings since the last retry.
        self.unsent: list[Reading] = []
        self.last_sent: Reading | None = None
        self.frequency_mhz = self.voted_mhz = 50_000
        self.has_read = self.is_held_up = False
        self.headroom: tuple[int, int, int] | None = None
        self.edition, self.next_change, self.must_report = boot_count % 3, now, True

        self.clocks = Clocks()
        self.named: set[int] | None = None
        self.command: Command | None = None
        self.highest, self.fenced_since = (0, 0), now
        self.tickets: list[Ticket] = []
        self.ticket: Ticket | None = None
        self.applied = self.hold_until = self.checked = now
        self.is_counted = self.overruled = self.undated = False
        # The frequency of a held response that the meter has refuted, and how many more samples that takes.
        self.refuted_mhz = self.denials_left = 0
        self.held_by, self.signer = 0, b""

    @property
    def order(self) -> int | None:
        """In thousandths of the present headroom, or None for the safe default."""
        if not (self.command and self.is_asked() and self.is_counted and self.ticket) or self.feeder is None:
            return None
        command = self.command.unheld() if self.refuted_mhz else self.command
        order = command.order(self.feeder, self.overruled and command.is_contradicted(self.frequency_mhz))
        worth, present = self.ticket.worth[order < 0], self.battery.headroom_w()[1:][order < 0]
        return order if worth >= present else int(order * worth / present)

    def is_asked(self) -> bool:
        """Whether the command in force wants this device to act."""
        command = self.command
        return bool(
            command and command.switch == ARMED and command.classes >> self.battery.kind & 1 and not self.held_by
        )

    def tick(self, now: int) -> None:
        self.expire(now)
        cluster_time = now - self.booted if self.clock_offset is None else now + self.clock_offset
        if cluster_time // WINDOW != self.window:
            self.window = cluster_time // WINDOW
            offset = self.seat.greeting_offset() if self.seat else 0
            self.must_greet |= self.is_greeting_due(now, self.window + offset)
        if self.must_greet or (self.is_prompted and now - self.greeted >= 3 * SECOND):
            self.greet(now)
        if self.seat is None or self.clock_offset is None:
            return
        # A tick may be some milliseconds late, and must still fall into the window.
        if self.window != self.sampled_window and cluster_time % WINDOW >= min(self.seat.phase_ms() - 2, 190) * MS:
            self.tell_headroom(now, self.seat)
            self.sample(now, self.seat)
        elif now - self.checked >= WINDOW + 5 * MS:  # The clock was set back.
            self.check(now)
        if now - self.acked > SECOND and now - self.joined >= 400 * MS:
            self.joined = now
            self.send(seal(self.telemetry_key, self.counted(JOIN, self.seat)), self.gateways[1])

    def receive(self, now: int, datagram: bytes) -> None:
        self.expire(now)
        if datagram[:1] == bytes([COMMAND]):
            if reason := self.on_command(now, datagram):
                self.report("rejected", reason=reason, epoch=number(datagram[9:17]), seq=number(datagram[17:25]))
            return
        for frame in frames(datagram):
            kind, header = frame[0] & 0xF0, frame[:16]
            if kind == KEY_LIST:
                self.on_key_list(now, frame[5:])
                continue
            try:
                key = self.control_key if kind == WELCOME else self.telemetry_key
                plaintext = bytes(CIPHER.decrypt(key, header, frame[16:]))
            except DecryptionError:
                continue
            if kind == WELCOME:
                self.on_welcome(now, header, plaintext)
            elif self.seat is not None and header[1:6] == bytes(self.seat):
                if kind == ACK:
                    self.on_ack(now, header, plaintext)
                elif number(plaintext[:8]) >= self.map_version:
                    self.take_version(number(plaintext[:8]))
                    (self.take_gateways if header[0] == ROUTE else self.take_relays)(addresses(plaintext[8:]))

    # Joining

    def is_greeting_due(self, now: int, turn: int) -> bool:
        """Call it once a window."""
        period, early = self.greeting_periods(now)
        if 900 * MS <= now - self.applied < 1300 * MS:
            self.spare = 6
        if not early and turn % 8 == 0:
            self.spare = min(self.spare + 1, 6)
        if early and self.spare and turn % early == 0 and turn % period:
            self.spare -= 1
            return True
        return turn % period == 0 or turn % self.routine == 0

    def greeting_periods(self, now: int) -> tuple[int, int | None]:
        if self.told_baseline is not None and has_changed([self.told_baseline], self.battery.headroom_w()[:1]):
            self.told_baseline = None
        if self.turned_away_by:
            return 16, None
        must_repeat = bool(self.unanswered or self.slow)
        is_served = self.is_counted and self.ticket and self.ticket.until - now > self.routine * WINDOW * 3 // 2
        if must_repeat and (self.unmet == 4 or not is_served) or now - self.applied > 900 * MS:
            return 4, 1
        has_news = has_changed(self.told, self.claim()) or self.told_stop != self.held_by
        is_large = abs(self.battery.headroom_w()[0]) > 100_000
        if (self.told_baseline is None and (self.told_unheard or self.is_unheard())) or (is_large and has_news):
            return 8, 2
        if must_repeat and self.unmet == 8:
            return 8, 2
        is_due = must_repeat or self.is_unheard(3) or has_news or any(self.unnamed_relays())
        return 16 if is_due else self.routine, None

    def unnamed_relays(self) -> list[bool]:
        return [self.named is not None and self.clocks.of_relay.get(r) not in self.named for r in self.relays]

    def is_unheard(self, seconds: int = 1) -> bool:
        return any(self.answered_window < w <= self.window - 5 * seconds - r.waited for w, r in self.unacked.items())

    def claim(self) -> tuple[int, int]:
        return (0, 0) if self.held_by else self.battery.headroom_w()[1:]

    def status(self, now: int) -> bytes:
        """A hello's plaintext. Relays keep only the last claim, so no ticket is worth more from now on."""
        self.told, self.told_stop = self.claim(), self.held_by
        receipts: list[Ticket | Hello] = [*self.tickets, *self.hellos.values(), *filter(None, [self.ticket])]
        for receipt in receipts:
            receipt.worth = min(receipt.worth[0], self.told[0]), min(receipt.worth[1], self.told[1])
        baseline_w, self.told_unheard = self.battery.headroom_w()[0], self.is_unheard()
        if self.told_unheard or (now >= self.next_change and not self.is_outdated()):
            self.told_baseline = baseline_w
        is_joining = self.is_asked() and not self.is_counted
        flags = [relay in self.unanswered for relay in self.relays] + [self.told_unheard, is_joining]
        first = self.battery.kind + sum(flag << 2 + bit for bit, flag in enumerate(flags) if self.seat)
        baseline = baseline_w.to_bytes(3, "little", signed=True)
        figures = b"".join(figure.to_bytes(3, "little") for figure in (*self.told, *self.battery.energy_wh()))
        return bytes([first]) + baseline + figures + struct.pack("<HQ", self.battery.delay_ms, self.held_by)

    def greet(self, now: int) -> None:
        if not self.welcomed:
            counter = 2 * ((now - self.booted) // WINDOW) + 2
            if counter <= self.hello_counter:
                return
            self.hello_counter = counter - 1
        period, early = self.greeting_periods(now)
        self.must_greet = self.is_prompted = False
        self.greeted, self.unmet = now, min(self.unmet, period if early else 16)
        self.hellos = {c: hello for c, hello in self.hellos.items() if now - hello.asked < 5 * SECOND}
        self.failed_tries = self.failed_tries + 1 if self.unanswered else 0
        relays = self.relays or [self.flashed_relay(self.failed_tries // 5 + n) for n in (0, 1)]
        status, self.unanswered = self.status(now), set(relays)
        if is_lost := self.seat and self.failed_tries and self.failed_tries % 5 == 0:
            relays = [*relays, self.flashed_relay(self.failed_tries // 5)]
        is_unserved = self.hello_counter % 5 == 0 if now - self.applied > 900 * MS else all(self.unnamed_relays())
        if self.seat and (is_lost or (is_unserved and now - self.acked < SECOND)):
            self.send(seal(self.telemetry_key, self.counted(JOIN + 1, self.seat)), self.gateways[0])
        for relay in dict.fromkeys(relays):
            self.hello_counter += 1
            self.hellos[self.hello_counter] = Hello(relay, now, self.told)
            trip_ms = min(max(self.round_trip // MS, int(self.welcomed)), 255)
            header = struct.pack("<BIIIB", HELLO, self.id, self.boot_count, self.hello_counter, trip_ms)
            self.send(seal(self.control_key, header + self.key_list[:2], status), relay)

    def flashed_relay(self, turn: int) -> Address:
        return self.flashed_relays[(self.id + turn) % len(self.flashed_relays)]

    def on_welcome(self, now: int, header: bytes, body: bytes) -> None:
        boot_count, counter, relay_boot, relay_clock, cluster_time = struct.unpack_from("<IIQQQ", body)
        region, moved, version = struct.unpack_from("<HHQ", body, 37)
        if counter == 0:
            self.is_prompted, self.unmet = True, min(self.unmet, 8)
        if boot_count != self.boot_count or counter not in self.hellos:
            return
        hello = self.hellos.pop(counter)
        relay, asked = hello.relay, hello.asked
        self.unanswered.discard(relay)
        self.is_held_up = now - asked > 150 * MS
        if header[0] == WELCOME:
            self.report("not_enrolled")
            self.turned_away_by.add(relay)
            if is_current := version >= max(self.map_version, 1):
                self.take_version(version)
            if is_current or self.turned_away_by >= set(self.relays) or self.is_refused or now - self.acked > SECOND:
                self.drop_tickets()
            return
        if self.turned_away_by and version < self.map_version:
            return
        self.turned_away_by, self.welcomed, self.rank = set(), True, header[15]
        seat = Seat(number(body[32:34]), number(body[34:37]))
        feeder = seat.feeder ^ moved
        if version >= self.map_version:
            if self.region not in (None, region):
                self.start_over(now)
            if (region, feeder) != (self.region, self.feeder):
                self.drop_tickets()
            self.region, self.feeder, self.welcomed_seat = region, feeder, seat
            self.take_version(version)
            self.take_gateways(addresses(body[49:85]))
            self.take_relays(addresses(body[85:121]))
            self.change_seat(now)
        roll, serial, life = struct.unpack_from("<IIB", body, 121)
        if roll and feeder == self.feeder and asked > self.came_back:
            ticket = Ticket(roll, serial, asked + slow(life * SECOND), hello.worth)
            self.tickets, self.routine = [ticket, *self.tickets[:3]], max(1, life * 5 // 3)
        if relay in self.relays:
            self.clocks.on_welcome(now, relay, asked, relay_boot, relay_clock)
            if self.clocks.bounds[relay_boot] + fast(now) - relay_clock > 120 * MS:
                self.slow.add(relay)
            else:
                self.slow.discard(relay)
                self.unmet = 16
        self.set_time(now, asked, cluster_time)
        if self.reminders:
            self.reminders -= 1
            header = struct.pack("<BIII", REMINDER, self.id, self.boot_count, counter)
            self.send(seal(self.control_key, header, struct.pack("<Q18x", self.former_version)), relay)

    def take_version(self, version: int) -> None:
        if self.map_version and version - self.map_version > 100_000 and self.reminders < 8:
            self.former_version, self.reminders = self.map_version, 8
        self.map_version = version

    def set_time(self, now: int, asked: int, cluster_time: int) -> None:
        trip, usual = now - asked, self.round_trip
        if self.clock_offset is None and trip <= 400 * MS:
            boot = cluster_time - (asked - self.booted)
            self.next_window, self.acked = -(-(boot + 600 * MS) // WINDOW), now
        if trip <= (400 * MS if self.clock_offset is None else usual + 5 * MS):
            self.clock_offset = cluster_time + min(trip // 2, 40 * MS) - now
        elif self.clock_offset is not None:
            self.clock_offset = min(max(now + self.clock_offset, cluster_time), cluster_time + trip) - now
        self.round_trip = trip if not usual or trip <= usual * 3 // 2 + 5 * MS else usual + usual // 8

    def take_gateways(self, gateways: list[Address]) -> None:
        if gateways[:1] != self.gateways[:1]:
            self.must_report = True
        self.gateways = gateways

    def take_relays(self, relays: list[Address]) -> None:
        greeted = self.relays or [*self.unanswered, *(hello.relay for hello in self.hellos.values())]
        self.must_greet |= any(relay not in greeted for relay in relays)
        self.relays = relays
        self.unanswered &= set(relays)
        self.slow &= set(relays)
        self.clocks.keep_relays(relays)

    def change_seat(self, now: int) -> None:
        if self.welcomed_seat in (None, self.seat):
            return
        oldest = next(iter(self.unacked.values()), None)
        is_stranded = now - self.acked >= 10 * SECOND
        if self.seat is None or self.is_refused or is_stranded or (oldest is not None and oldest.moved):
            self.seat, self.must_report = self.welcomed_seat, True
            for reading in self.unacked.values():
                reading.moved = False
            self.report("seated", region=self.region, **vars(self.seat))

    def counted(self, kind: int, seat: Seat) -> bytes:
        """The header of a join, a vote, a batch or a headroom report."""
        self.counter += 1
        return struct.pack("<B5sII", kind, bytes(seat), self.boot_count, self.counter)

    # Readings

    def check(self, now: int) -> None:
        self.checked, self.frequency_mhz = now, self.battery.frequency_mhz()
        if self.command:
            self.overruled = self.command.is_contradicted(self.frequency_mhz)
            if not self.overruled or self.frequency_mhz < 49_950:
                self.refuted_mhz = self.denials_left = 0
            elif self.denials_left:
                self.denials_left -= 1
                self.refuted_mhz = 0 if self.denials_left else self.command.frequency_mhz

    def sample(self, now: int, seat: Seat) -> None:
        self.sampled_window = self.window
        self.check(now)
        if self.window >= self.next_window:
            self.next_window, self.has_read = self.window + 1, True
            self.take_reading(now, seat)
            self.retry(now, seat)
        else:
            self.send_unsent(now, seat)
        quota, estimate_mhz = (self.command.quota, self.command.estimate_mhz) if self.command else (16, 0)
        if quota == 16 and self.is_held_up and now - self.applied > 900 * MS:
            quota, estimate_mhz = 3, self.voted_mhz
        rests, off_mhz = self.rank >= quota, abs(self.frequency_mhz - estimate_mhz)
        is_called = not rests or self.window % 8 == seat.index // 2 % 8 or off_mhz > 20
        if self.has_read and self.rank < max(quota, 16) and is_called:
            is_news = abs(self.frequency_mhz - self.voted_mhz) >= 25 and off_mhz > 10
            header, self.voted_mhz = self.counted(VOTE + is_news, seat) + bytes([rests]), self.frequency_mhz
            vote = self.window.to_bytes(5, "little") + self.frequency_mhz.to_bytes(2, "little")
            own, other = self.relays[seat.index % 2], self.relays[1 - seat.index % 2]
            is_stranded = not self.command and own in self.unanswered and other not in self.unanswered
            for relay in dict.fromkeys([own, other] if quota == 255 or is_stranded else [own]):
                self.send(seal(self.control_key, header, vote), relay)

    def take_reading(self, now: int, seat: Seat) -> None:
        time_ms, power_w = self.window * 200 + seat.phase_ms(), self.battery.power_w(self.order or 0)
        mode = 0 if self.order is None else OVERRULING if self.overruled else FOLLOWING
        state = self.battery.kind | mode | self.battery.charge << 3
        values = struct.pack("<HB", self.frequency_mhz, state) + power_w.to_bytes(3, "little", signed=True)
        self.report("sampled", time=time_ms, frequency_mhz=self.frequency_mhz, state=state, power_w=power_w)
        reading = Reading(time_ms, values, 0 if self.is_outdated() else self.edition, now)
        if self.batches and len(self.unacked) <= len(self.unsent):
            self.acked = now  # No ack is awaited.
        self.batches &= now - self.acked < SECOND
        if self.unsent and (self.unsent[-1].time_ms + 200, self.unsent[-1].edition) != (time_ms, reading.edition):
            self.send_unsent(now, seat)
        self.unacked[self.window] = reading
        self.unsent.append(reading)
        is_turn = (self.window + seat.index + seat.feeder) % 5 == 0
        if is_turn or not (self.batches and self.last_sent and self.last_sent.stands_for(reading)):
            self.send_unsent(now, seat)

    def send_unsent(self, now: int, seat: Seat) -> None:
        if self.unsent:
            for waited, reading in enumerate(reversed(self.unsent)):
                reading.waited = waited
            self.transmit(now, seat, self.unsent)
            self.last_sent, self.unsent = self.unsent[-1], []

    def retry(self, now: int, seat: Seat) -> None:
        self.unacked = {w: r for w, r in self.unacked.items() if self.window - w < 600 * SECOND // WINDOW}
        oldest = min(self.unacked) // STRETCH
        self.known = {stretch: it for stretch, it in self.known.items() if stretch >= oldest}
        turn = self.window + seat.index + seat.feeder
        if now - self.acked < SECOND:
            lost = [r for r in self.unacked.values() if r.sent <= self.answered_sent]
            saved_up, at_once = (
                burst * ((turn + 1) * self.credit // (256 * burst) - turn * self.credit // (256 * burst))
                for burst in (min(max(len(lost), 1), 16), 1)
            )
            due = lost[: min(max(saved_up, min(at_once, self.missed_acks)), 120)]
            self.missed_acks &= not due
        else:
            due = list(self.unacked.values())[:1] if now - self.acked >= 5 * SECOND and turn % 5 == 0 else []
        due = [r for r in due if r.time_ms - due[0].time_ms < 2**16]
        if len(due) == 1:
            self.transmit(now, seat, due)
        elif due:
            self.transmit_batch(now, seat, due)

    def transmit_batch(self, now: int, seat: Seat, readings: list[Reading]) -> None:
        body = readings[0].time_ms.to_bytes(6, "little")
        for reading in readings:
            reading.sent = now
            body += struct.pack("<H", reading.time_ms - readings[0].time_ms) + reading.values
        self.send(seal(self.telemetry_key, self.counted(BATCH, seat) + bytes([len(readings)]), body), self.gateways[0])

    def transmit(self, now: int, seat: Seat, readings: list[Reading]) -> None:
        """Sends one reading, or a live batch."""
        kind, body = READING, b"".join(reading.values for reading in readings)
        if len(readings) > 1:
            kind, body = LIVE_BATCH + len(readings) - 2, body.ljust(30, b"\0")
        for reading in readings:
            reading.sent = now
        first, time_ms = kind + 4 * readings[-1].edition, readings[-1].time_ms.to_bytes(6, "little")
        header = struct.pack("<B5s6sI", first, bytes(seat), time_ms, self.boot_count)
        self.send(seal(self.telemetry_key, header, body), self.gateways[0])

    def is_outdated(self) -> bool:
        return self.headroom is None or has_changed(self.headroom, self.battery.headroom_w())

    def tell_headroom(self, now: int, seat: Seat) -> None:
        is_routine = (self.window + seat.feeder + seat.index) % 100 == 0
        if not (self.must_report or is_routine or (self.is_outdated() and now >= self.next_change)):
            return
        if self.is_outdated():
            self.edition, self.next_change = self.edition % 3 + 1, now + 5 * SECOND
        self.headroom, self.must_report = self.battery.headroom_w(), False
        baseline, up, down = self.headroom
        scale = next(s for s in range(6) if abs(baseline) >> s < 2**15 and max(up, down) >> s < 2**16)
        header = self.counted(HEADROOM + scale, seat) + bytes([self.edition, 8 * self.is_tunnelled])
        report = struct.pack("<hHH", baseline >> scale, up >> scale, down >> scale)
        self.send(seal(self.telemetry_key, header, report), self.gateways[0])

    def on_ack(self, now: int, header: bytes, body: bytes) -> None:
        if header[0] & 7 >= len(VERDICTS):
            return
        verdict, first, slots = VERDICTS[header[0] & 7], number(header[6:11]), number(body[:4])
        windows = [first + w for w, bit in enumerate(range(0, 32, 1 if header[0] & 8 else 8)) if slots >> bit & 1]
        named, credit = [window for window in windows if window in self.unacked], number(body[8:10])
        if self.fingerprint(named) == number(body[4:8]):
            self.settle(now, named, verdict, credit)
        for bits, fingerprint in struct.iter_unpack("<II", body[10:]):
            stretch = first // STRETCH - 1 + (bits >> 28)
            windows = [stretch * STRETCH + w for w in range(STRETCH) if bits >> w & 1]
            covered = [window for window in windows if window in self.unacked]
            if windows and (not covered or self.fingerprint(covered, self.known.get(stretch, 0)) == fingerprint):
                self.settle(now, covered, "saved", credit)
                self.known[stretch] = fingerprint
                self.missed_acks |= bool(covered)
        self.batches &= all(window > self.answered_window for window in self.unacked)
        self.change_seat(now)

    def fingerprint(self, windows: list[int], start: int = 0) -> int:
        return sum((self.unacked[window].print() for window in windows), start) % 2**32

    def settle(self, now: int, windows: list[int], verdict: str, credit: int) -> None:
        for window in windows:
            reading = self.unacked[window]
            if verdict == "saved":
                self.known[window // STRETCH] = self.fingerprint([window], self.known.get(window // STRETCH, 0))
            if now - self.acked > SECOND:
                self.must_report = True
            self.acked, self.credit, self.batches = now, credit & 0x7FFF, credit >= 0x8000
            self.is_refused = verdict == "not_enrolled" or (self.is_refused and verdict != "saved")
            self.answered_sent = max(self.answered_sent, reading.sent)
            self.answered_window = max(self.answered_window, window)
            if verdict == "moved":
                reading.moved = True
            else:
                del self.unacked[window]
                self.report("acked", time=reading.time_ms, verdict=verdict)
            if verdict in ("moved", "future_dated", "not_enrolled"):
                self.must_greet |= now - self.greeted > (16 if self.turned_away_by else 2) * WINDOW
                self.unmet = min(self.unmet, 8)

    # Commands

    def own_keys(self) -> tuple[bytes, bytes]:
        pair = self.flashed_keys[: 32 * max(self.key_list[1] - self.flashed_generation + 1, 1)][-32:]
        return pair[:16], pair[16:]

    def command_keys(self) -> set[bytes]:
        return {self.key_list[2:34], self.key_list[34:66]}

    def on_key_list(self, now: int, key_list: bytes) -> None:
        if number(key_list[:2]) <= number(self.key_list[:2]) or not is_signed(key_list, self.root_key):
            return
        before, self.key_list = self.command_keys(), key_list
        self.report("key_list", key_list=key_list.hex())
        if not before <= self.command_keys():
            self.save_stop(0, 0, 0)
            self.start_over(now)
        if self.signer not in self.command_keys():
            self.hold_until = min(self.hold_until, now)
            self.expire(now)
        if self.own_keys() != (self.telemetry_key, self.control_key):
            self.telemetry_key, self.control_key = self.own_keys()
            self.map_version = 0
            self.greet(now)

    def save_stop(self, stopped: int, disarmed: int, region: int) -> None:
        self.stopped, self.disarmed, self.disarmed_region = stopped, disarmed, region
        self.report("stop", stop=f"{stopped} {disarmed} {region}")

    def drop_tickets(self) -> None:
        if self.order is not None:
            self.report("reverted")
        self.tickets, self.ticket, self.is_counted = [], None, False

    def start_over(self, now: int) -> None:
        self.highest, self.fenced_since = (0, 0), now
        self.clocks.forget_taught()

    def on_command(self, now: int, datagram: bytes) -> str | None:
        """Applies the command, or returns why not."""
        command, feeder = Command.parse(datagram), self.feeder
        if command is None:
            return "malformed"
        if feeder is None or command.region != self.region or not command.first_feeder <= feeder <= command.last_feeder:
            return "not_mine"
        if (command.epoch, command.seq) <= self.highest:
            return "superseded"
        if not (signer := next((key for key in self.command_keys() if is_signed(datagram, key)), None)):
            return "forged"
        self.named = {clock for clock, _, _ in command.anchors}
        if RECALL in command.counts:
            self.routine = min(self.routine, 100)

        now = self.clock() if self.clock else now  # The signature may have taken longer than the lease had left.
        age = self.clocks.age(now, command)
        if age is None and not self.undated:
            self.undated, self.spare = True, 6
        if age is None or age >= min(command.accept, slow(now - self.fenced_since)):
            return "stale"
        self.clocks.on_applied(now, command, age)
        hold = max(0, min(command.hold_ms, 2000) * MS - age)
        was_acting, was_uncounted = self.order is not None, self.is_asked() and not self.is_counted
        if now >= self.hold_until and any(it == feeder and not low <= 0 <= high for it, low, high in command.limits):
            self.tickets, self.ticket, self.came_back, self.must_greet = [], None, now, True
        if command.classes & HELD and self.refuted_mhz:
            command = replace(command, frequency_mhz=self.refuted_mhz)
        elif not (self.command and self.command.classes & command.classes & HELD):
            self.refuted_mhz, self.denials_left = 0, 2 if command.classes & HELD else 0
        self.command, self.highest, self.hold_until = command, (command.epoch, command.seq), now + slow(hold)
        self.undated, self.signer = False, signer
        self.overruled = self.overruled and command.is_contradicted(self.frequency_mhz)
        saved = max(self.stopped, self.disarmed if self.disarmed_region == command.region else 0)
        if command.switch == STOPPED and command.stamp > self.stopped:
            self.save_stop(command.stamp, self.disarmed, self.disarmed_region)
        elif command.switch == DISARMED and command.stamp > saved:
            self.save_stop(self.stopped, command.stamp, command.region)
        self.held_by = saved if command.switch == ARMED and command.stamp <= saved else 0
        counted = [t for t in (*self.tickets, self.ticket) if t and t.is_counted(command, self.hold_until)]
        self.ticket, self.is_counted = next(iter(counted), self.ticket), bool(counted)
        is_uncounted = self.is_asked() and not self.is_counted
        if not (was_uncounted and is_uncounted):
            self.applied = now
        if is_uncounted:
            if was_acting:
                self.report("reverted")
            return "uncounted"
        facts = {name: getattr(command, name) for name in ("epoch", "seq", "response", "offset")}
        self.report("applied", **facts, order=self.order, issued_after_us=now - fast(age), until_us=self.hold_until)
        self.expire(now)
        return None

    def expire(self, now: int) -> None:
        if self.command is not None and now >= self.hold_until:
            if self.order is not None:
                self.report("reverted")
            self.command, self.overruled = None, False


class UnslewedClock:
    """It counts sleep, unlike `time.monotonic`, and NTP can't change its rate."""

    suspended_ns = 0

    def __call__(self) -> int:
        # Time that passes between these two reads only lowers the difference, so the highest one is right.
        suspended_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.clock_gettime_ns(time.CLOCK_MONOTONIC)
        self.suspended_ns = max(self.suspended_ns, suspended_ns)
        return (time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + self.suspended_ns) // 1000


clock = UnslewedClock()


def save(flash: Path, value: object) -> None:
    draft = flash.with_name(flash.name + ".new")
    with draft.open("w") as file:
        print(value, file=file, flush=True)
        os.fsync(file.fileno())
    draft.replace(flash)
    folder = os.open(flash.parent, os.O_RDONLY)
    os.fsync(folder)
    os.close(folder)


def raise_boot_count(flash: Path) -> int:
    """The count is part of every nonce, so it must be on the disk before anything is sent."""
    count = int(flash.read_text()) + 1 if flash.exists() else 1
    save(flash, count)
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("keys", type=Path, help="a line of `nordlicht device-keys`; its flash is beside it")
    parser.add_argument("--meter", type=Path, metavar="FILE", help="holds the frequency in Hz; read at each sample")
    arguments = parser.parse_args()
    path, battery = arguments.keys, Battery(arguments.meter)
    try:
        battery.frequency_mhz()
    except (OSError, ValueError) as error:
        parser.error(f"{arguments.meter}: {error}")
    try:
        keys = json.loads(path.read_text())
        flash = {name: path.with_name(f"{path.name}.{name}") for name in ("key_list", "stop")}
        keys |= {name: file.read_text().strip() for name, file in flash.items() if file.exists()}
        boot_count = raise_boot_count(path.with_name(path.name + ".boots"))
    except (OSError, ValueError) as error:
        parser.error(f"{path}: {error}")
    uplink = Uplink(keys.get("tunnels", []), keys.get("tunnel_authority"), keys.get("tunnel_name"))

    def report(event: str, **facts: object) -> None:
        if event in flash:
            save(flash[event], facts[event])
        print(json.dumps({"at_us": clock(), "event": event, **facts}), flush=True)

    device = Device(keys, boot_count, clock(), uplink.send, battery, report, clock)
    while True:
        if datagram := uplink.receive(0.004, device.is_counted or not device.is_asked()):
            device.is_tunnelled = any(lane.tried_udp for lane in uplink.lanes.values())
            device.receive(clock(), datagram)
        device.tick(clock())


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
