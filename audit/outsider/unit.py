"""Devices, each with a socket of its own. They record what they send and what they receive.

A *unit* is one piece of hardware, and two units may have one device id. On purpose they lose 1% of readings and acks,
repeat some acked readings, send a few invalid ones, and fall silent at times. In a storm, every second one ignores its
credit and floods the gateway with replays.
"""

import collections
import contextlib
import itertools
import random
import socket
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from . import wire
from .appliance import BASELINE_W, CHARGER, HEADROOM_W, Appliance
from .keyring import Keyring
from .wire import Address, fast
from .world import CALM, DRAIN, MS, MUTE, NEVER, OFF, OFFLINE, ON, REGIONS, SECOND, STORM, UNHEARD, Grid, Shared, now

MISPRINTED = 7  # In place of a verdict, for an ack whose fingerprint is not that of this unit's readings.
MISSUMMED = 6  # The same for a summary, at its first slot.


@dataclass(slots=True)
class Reading:
    values: wire.Values
    first_sent: int = NEVER
    sent: int = NEVER
    moved: bool = False


class Ticket(NamedTuple):
    roll: int
    number: int
    life_s: int
    until: int


class Logs:
    def __init__(self, folder: Path, part: int) -> None:
        names = ("sent", "acks", "dropped", "commands", "welcomes", "lags", "powers")
        self.files = [(folder / f"{name}-{part}.csv").open("w") for name in names]
        self.sent, self.ack, self.dropped, self.command, self.welcome, self.lag, self.power = (
            file.write for file in self.files
        )


class Unit:
    def __init__(
        self, unit: int, keys: dict[str, Any], ip: str, seed: int, grid: Grid, shared: Shared, logs: Logs
    ) -> None:
        self.unit, self.id, self.grid, self.shared, self.logs = unit, keys["id"], grid, shared, logs
        self.keys = Keyring(keys)
        self.flashed: list[Address] = [(a.split(":")[0], int(a.split(":")[1])) for a in keys["relays"]]
        self.rng, self.loss = random.Random(f"{seed} {unit}"), random.Random(f"{seed} {unit} loss")
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.socket.bind((ip, 0))
        self.code = self.rng.choice((1, 2, 3)) if unit % 64 == 5 else 0
        self.boot, self.switch, self.leap_s = keys.get("boot", 0), OFF, 0
        self.physical: bool = keys["setup"].appliances
        self.is_steady: bool = keys["setup"].steady
        self.home_region: int = keys["region"]
        self.appliance: Appliance | None = None
        self.stop = 0, 0, 0  # In flash: the stamps of a stop and of a disarming, and the latter's region.
        self.pending: dict[int, Reading] = {}  # By 8 * window + slot.
        self.prints: dict[int, int] = {}  # The same, of all readings.

    def start(self, t: int) -> None:
        """Boots, with nothing but its flash."""
        self.boot, self.booted = self.boot + 1, t
        # From welcomes and routes.
        self.seat = self.welcomed = b""
        self.feeder = self.index = self.phase = self.rank = self.offset = self.round_trip = 0
        self.version = self.region = self.my_feeder = -1
        self.rng.shuffle(self.flashed)
        self.relays = self.flashed[:2]
        self.gateways: list[Address] = []
        # Greetings.
        self.hellos = self.counter = self.greeted = self.tries = 0
        self.spare, self.was_starved, self.too_old_at = 6, False, -NEVER
        self.asked: dict[int, tuple[int, Address, int]] = {}
        self.missed: set[Address] = set()
        self.is_prompted = False
        self.disowned: set[Address] = set()
        self.tickets: list[Ticket] = []
        self.in_use: Ticket | None = None
        self.is_uncounted = False
        self.held_by = self.told_held_by = self.renounced = 0
        # Readings.
        self.known: collections.Counter[int] = collections.Counter()  # Each stretch's fingerprint so far.
        self.recent: collections.deque[bytes] = collections.deque(maxlen=22)
        self.next_ms = self.silent_until = self.joined = self.answered = self.newest_answered = 0
        self.waiting: list[Reading] = []  # For a live batch.
        self.last_sent: wire.Values = (0, 0, 0, 0, 0)
        self.batches_until = 0
        self.last_ack, self.credit, self.refused, self.voted = t, 256, False, 50_000
        self.counted_at, self.appliance = t, None
        self.reported_to: Address | None = None
        self.has_reported = False
        # Commands.
        self.quota = self.estimate = self.hold_until = self.acts_until = 0
        self.bounds: dict[int, int] = {}  # For each clock, `reading - fast(at) + 1`.
        self.bound_trips: dict[Address, int] = {}  # The round trip that gave each relay's best bound.
        self.boots: dict[Address, int] = {}
        self.named: set[int] | None = None
        self.start_over(t)

    def start_over(self, t: int) -> None:
        self.pair, self.last_command, self.started_over = (0, 0), b"", t
        self.bounds = {clock: bound for clock, bound in self.bounds.items() if clock in self.boots.values()}
        self.taught: list[int] = []

    def drop(self, t: int, why: str, keys: list[int]) -> None:
        for key in keys:
            del self.pending[key]
            self.logs.dropped(f"{t},{self.unit},{key // 8},{key % 8},{why}\n")

    def send(self, frame: bytes, to: Address) -> None:
        if self.switch != OFFLINE and (self.switch != UNHEARD or to in self.flashed):
            with contextlib.suppress(OSError):  # A cut is loss like any other.
                self.socket.sendto(frame, to)

    def send_counted(self, key: bytes, first: int, to: Address, plain: bytes = b"", mark: int = 0) -> None:
        self.counter += 1
        self.send(wire.counted(key, first, self.seat, self.boot, self.counter, plain, mark), to)

    def is_slow(self) -> bool:
        return self.physical and self.home_region == CALM

    def kind(self) -> int:
        return CHARGER if self.is_slow() else int(self.id) % 4

    def unheard_for(self, t: int) -> int:
        """Since the sending of the oldest reading after which none has a verdict."""
        return next((t - r.first_sent for key, r in self.pending.items() if key > self.newest_answered), 0)

    def greeting_row(self, t: int) -> tuple[int, int]:
        """`period` and `early`, each 0 for none."""
        starved, was_starved = t - self.counted_at >= 900 * MS, self.was_starved
        self.was_starved = starved
        if starved and not was_starved:
            self.spare = 6
        if self.disowned:
            return 16, 0
        if starved or any(relay in self.missed or self.bound_trips.get(relay, 0) > 120 * MS for relay in self.relays):
            return 4, 1
        # My devices' baselines never change, so the row about demand never holds.
        lacks_a_clock = self.named is not None and not self.named >= {self.boots.get(relay) for relay in self.relays}
        return 16 * (self.held_by != self.told_held_by or self.unheard_for(t) >= 3 * SECOND or lacks_a_clock), 0

    def greet_if_due(self, t: int, turn: int) -> None:
        period, early = self.greeting_row(t)
        routine = max(1, self.tickets[-1].life_s * 5 // 3) if self.tickets else 100
        if not early and turn % 8 == 0:
            self.spare = min(6, self.spare + 1)
        if turn % routine == 0 or period and turn % period == 0 or self.is_prompted and t - self.greeted >= 3 * SECOND:
            self.greet(t)
        elif self.spare and early and turn % early == 0:
            self.spare -= 1
            self.greet(t)

    def greet(self, t: int, not_within: int = 0) -> None:
        if t - self.greeted < not_within:
            return
        self.is_prompted = False
        self.greeted, self.tries = t, self.tries + 1 if self.missed >= set(self.relays) else 0
        flags = self.kind() | sum(4 << r for r, relay in enumerate(self.relays) if relay in self.missed and self.seat)
        flags |= 16 * (self.unheard_for(t) >= SECOND)
        flags |= 32 * (self.is_uncounted and t < self.hold_until)
        watts = BASELINE_W * self.physical, HEADROOM_W * (not self.held_by), HEADROOM_W * (not self.held_by)
        claim = wire.claim(watts, (0xFFFFFF, 0xFFFFFF), 2200 if self.is_slow() else 55)
        if self.held_by:
            self.tickets, self.renounced = [], t
        trip_ms, self.told_held_by = min(max(self.round_trip // MS, bool(self.seat)), 255), self.held_by
        relays = list(self.relays)
        if not self.seat or self.tries % 5 == 4:
            self.flashed.append(self.flashed.pop(0))
            relays = self.flashed[:2]
            if self.seat:
                self.send_counted(self.keys.telemetry, 0x31, self.gateways[0])
            else:  # The counter tells the uptime.
                self.hellos, self.relays = max(self.hellos, 2 * ((t - self.booted) // (200 * MS)) + 1), relays
        for relay in relays:
            self.hellos += 1
            self.asked.pop(self.hellos - 32, None)
            self.asked[self.hellos] = now(), relay, watts[1]
            self.missed.add(relay)
            head = self.id, self.boot, self.hellos, trip_ms, self.keys.number
            self.send(wire.hello(self.keys.control, head, flags, claim, self.held_by), relay)

    def tick(self, t: int, mode: int) -> int:
        """Does the work of one slot, and returns when the next is due."""
        was, self.switch = self.switch, self.shared.switches[self.unit]
        leap, self.leap_s = self.shared.leap_s.value - self.leap_s, self.shared.leap_s.value
        if self.switch == OFF:
            self.drop(t, "off", list(self.pending))
            return t + 200 * MS
        if was == OFF:
            self.start(t)
        if not self.seat:
            self.greet_if_due(t, (t - self.booted) // (200 * MS))
            return t + 200 * MS
        self.offset, self.next_ms = self.offset + leap * SECOND, self.next_ms + leap * 1000
        ms, interval = self.next_ms, 200 >> self.code
        if t < ms * MS - self.offset:
            return min(ms * MS - self.offset, t + 200 * MS)
        if t > ms * MS - self.offset + 2 * SECOND:  # The clock was set forward, or this process stood still.
            self.next_ms += (t + self.offset - ms * MS) // (200 * MS) * 200
            return t
        self.next_ms += interval
        main_slot = ms % 200 // interval == self.phase // interval
        if main_slot and self.rng.random() < 0.003:
            self.silent_until = ms + self.rng.randrange(200, 3000)
        if self.physical and not self.appliance:
            self.appliance = Appliance(self.kind(), self.is_slow())
        if self.appliance and main_slot:
            self.appliance.meter(t, self.frequency(t))
            response, order = self.appliance.order(t)
            self.logs.power(f"{t},{self.my_feeder},{ms // 200},{response},{order},{self.appliance.watts:.0f}\n")
        sampling = mode < DRAIN and self.switch != MUTE and ms >= self.silent_until
        if sampling:
            self.sample(t, ms, main_slot)
        if self.waiting and not (sampling and self.may_wait(t, ms // 200)):
            self.send_waiting(t)
        if main_slot:
            self.keep_in_touch(t, ms // 200, sampling)
            if mode == STORM and self.unit % 2:  # The others show whether acked readings survive unaided.
                self.send(b"".join(self.recent)[:1200], self.gateways[0])
        return min(self.next_ms * MS - self.offset, t + 200 * MS)

    def frequency(self, t: int) -> int:
        true = self.grid.mhz(self.feeder % REGIONS, t)
        return (50_000 if self.shared.stuck[self.feeder] else true) + self.rng.randint(-4, 4)

    def sample(self, t: int, ms: int, main_slot: bool) -> None:
        rng, interval = self.rng, 200 >> self.code
        mhz = self.frequency(t)
        watts = rng.randint(-11_000, 11_000)
        if rng.random() < 0.001:
            watts = rng.choice((-1_000_001, -1_000_000, 1_000_000, 1_000_001))
        state = rng.getrandbits(8) & ~7 | self.kind() | (t < self.acts_until) << 2
        if self.is_steady and rng.random() < 0.9:
            watts, state = self.last_sent[4] + rng.randint(-20, 20), self.last_sent[3] & ~7 | state & 7
        if self.appliance:
            watts, state = round(self.appliance.watts) + rng.randint(-20, 20), self.appliance.state(t)
        values, slot = (self.code + 4 * wire.EDITION * self.has_reported, ms, mhz, state, watts), ms % 200 // interval
        self.logs.sent(f"{t},{self.unit},{ms // 200},{slot},{ms},{interval},{mhz},{state},{watts}\n")
        self.pending[ms // 200 * 8 + slot] = reading = Reading(values)
        self.prints[ms // 200 * 8 + slot] = wire.fingerprint(*values)
        self.waiting.append(reading)
        if main_slot:
            self.vote(t, ms // 200, mhz)

    def vote(self, t: int, window: int, mhz: int) -> None:
        quota, estimate = (self.quota, self.estimate) if t < self.hold_until else (16, 0)
        rests, off = self.rank >= quota, abs(mhz - estimate)
        if self.rank < max(16, quota) and (not rests or off > 20 or window % 8 == self.index // 2 % 8):
            news, self.voted = abs(mhz - self.voted) >= 25 and off > 10, mhz
            vote = wire.le(window, 5) + wire.le(mhz, 2)
            self.send_counted(self.keys.control, 0xC0 + news, self.relays[self.index % 2], vote, rests)

    def may_wait(self, t: int, window: int) -> bool:
        if t >= self.batches_until or (window + self.index + self.feeder) % 5 == 0:
            return False
        (code, _, _, state, watts), (old_code, _, _, old_state, old_watts) = self.waiting[-1].values, self.last_sent
        return (code, state) == (old_code, old_state) and abs(watts - old_watts) <= max(50, abs(old_watts) / 20)

    def sealed(self, reading: Reading) -> bytes:
        return wire.reading(self.keys.telemetry, self.seat, self.boot, *reading.values)

    def send_waiting(self, t: int) -> None:
        waiting, self.waiting = self.waiting, []
        if len(self.pending) <= len(waiting):  # Silence counts only while an ack is owed.
            self.last_ack = max(self.last_ack, t if len(waiting) > 1 else t - 200 * MS)
        for r in waiting:
            r.first_sent, r.sent, self.last_sent = t, t, r.values
        code, ms = waiting[0].values[:2]
        if 2 <= len(waiting) <= 5 and all(r.values[:2] == (code, ms + 200 * n) for n, r in enumerate(waiting)):
            frames = [wire.live_batch(self.keys.telemetry, self.seat, self.boot, [r.values for r in waiting])]
            self.shared.batched[self.unit] += len(waiting)
        else:
            frames = [self.sealed(r) for r in waiting]
        for frame in frames:
            if self.loss.random() > 0.01:
                self.send(frame, self.gateways[0])
            if self.recent and self.loss.random() < 0.01:
                self.send(self.recent[0], self.gateways[0])
            self.recent.append(frame)

    def keep_in_touch(self, t: int, window: int, sampling: bool) -> None:
        no_ack = t - self.last_ack if len(self.pending) > len(self.waiting) else 0
        turn = window + self.feeder * 61 + self.index // 2000 * 7 + self.phase // 20 * 110
        self.greet_if_due(t, turn)
        if no_ack > SECOND:
            self.reported_to = None
        if turn % 100 == 0 or no_ack <= SECOND and self.reported_to != self.gateways[0]:
            self.reported_to, self.has_reported = self.gateways[0], True
            report = struct.pack("<hHH", BASELINE_W * self.physical, HEADROOM_W, HEADROOM_W)
            self.send_counted(self.keys.telemetry, 0xB0, self.gateways[0], report, wire.EDITION)
        if no_ack > SECOND and t - self.joined > 390 * MS:
            self.joined = t
            self.send_counted(self.keys.telemetry, 0x30, self.gateways[1])
        if self.pending and next(iter(self.pending)) // 8 < window - 3000:
            self.drop(t, "expired", [key for key in self.pending if key // 8 < window - 3000])
        self.retry(t, window + self.index + self.feeder, no_ack, sampling)
        if self.pending and next(iter(self.pending.values())).moved:
            self.greet(t, 190 * MS)

    def lost(self, t: int, sampling: bool) -> Iterator[Reading]:
        for key, r in self.pending.items():
            if sampling and key > self.newest_answered:
                return
            if r.moved or r.sent <= (self.answered if sampling else t - 1200 * MS):
                yield r

    def retry(self, t: int, turn: int, no_ack: int, sampling: bool) -> None:
        lost = list(itertools.islice(self.lost(t, sampling), 120))
        credit, n = self.credit << self.code if no_ack <= SECOND else 0, min(max(len(lost), 1), 16)
        most = n * ((turn + 1) * credit // (256 * n) - turn * credit // (256 * n)) + (not sampling)
        lost = [r for r in lost[:most] if r.values[1] - lost[0].values[1] < 2**16]
        if sampling and no_ack >= 5 * SECOND and turn % 5 == 0:
            lost = list(itertools.islice(self.pending.values(), 1))
        for r in lost:
            r.sent = t
        if len(lost) > 1:
            self.counter += 1
            readings = [r.values for r in lost]
            self.send(wire.batch(self.keys.telemetry, self.seat, self.boot, self.counter, readings), self.gateways[0])
        elif lost:
            self.send(self.sealed(lost[0]), self.gateways[0])

    def receive(self) -> None:
        data, t = self.socket.recv(2048), now()
        if self.switch not in (ON, MUTE, UNHEARD):
            return
        if data[0] >> 4 == wire.COMMAND:
            if data != self.last_command:
                self.on_command(t, data)
            return
        while data and len(data) >= wire.LENGTH.get(kind := data[0] >> 4, 9999):
            frame, data = data[: wire.LENGTH[kind]], data[wire.LENGTH[kind] :]
            if kind == wire.KEY_LIST:
                if not self.shared.keeps_keys[self.unit]:
                    self.on_key_list(t, frame[5:])
                continue
            plain = wire.unseal(self.keys.control if kind == wire.WELCOME else self.keys.telemetry, frame)
            if plain is None:
                continue
            self.shared.answered[self.unit] = t
            if kind == wire.WELCOME:
                self.on_welcome(t, frame, plain)
            elif kind == wire.ACK and frame[1:6] == self.seat:
                self.on_ack(t, frame, plain)
            elif kind == wire.ROUTE and frame[1:6] == self.seat and wire.number(plain[:8]) >= self.version:
                self.on_route(t, frame, plain)

    def on_route(self, t: int, frame: bytes, plain: bytes) -> None:
        self.version, addresses = wire.number(plain[:8]), wire.addresses(plain[8:])
        if frame[0] == 0x40:
            self.gateways = addresses
        elif addresses != self.relays:
            self.relays = addresses
            self.greet(t)

    def on_key_list(self, t: int, key_list: bytes) -> None:
        signers, control = self.keys.signers, self.keys.control
        self.keys.offer(key_list)
        self.shared.key_lists[self.unit] = self.keys.number
        if signers - self.keys.signers:
            self.start_over(t)
            self.stop = 0, 0, 0
        if control != self.keys.control:
            self.version = -1
            self.recent.clear()
            self.greet(t)

    def note_verdict(self, t: int, key: int, plain: bytes) -> None:
        self.answered, self.newest_answered = max(self.answered, self.pending[key].sent), max(self.newest_answered, key)
        self.last_ack, self.credit = t, wire.number(plain[8:10]) & 0x7FFF

    def on_ack(self, t: int, frame: bytes, plain: bytes) -> None:
        keys, stated = wire.acked_slots(frame, plain), wire.number(plain[4:8])
        verdict = frame[0] & 7 if sum(self.prints.get(key, 1) for key in keys) % 2**32 == stated else MISPRINTED
        # A repeat, or an ack that is "lost", is recorded all the same: it was promised.
        arrives = self.loss.random() > 0.01
        heard = arrives and bool(keys) and verdict != MISPRINTED and all(key in self.pending for key in keys)
        for key in keys:
            self.logs.ack(f"{t},{self.unit},{self.feeder},{key // 8},{key % 8},{verdict}\n")
            if heard and (r := self.pending.get(key)):
                self.note_verdict(t, key, plain)
                self.refused = verdict == 4 or self.refused and verdict != 0
                if verdict == 5:
                    r.moved = True
                else:
                    del self.pending[key]
                    self.known[key // 200] += self.prints[key] * (verdict == 0)
        if heard and verdict in (2, 4):
            self.greet(t, 3 * SECOND)
        for stretch, slots, stated in wire.summaries(frame, plain) if arrives else []:
            # With one reading a window the bits name the saved readings exactly, so even settled ones can be checked.
            if self.code == 0 and sum(self.prints.get(key, 1) for key in slots[::8]) % 2**32 != stated:
                self.logs.ack(f"{t},{self.unit},{self.feeder},{slots[0] // 8},0,{MISSUMMED}\n")
            covered = self.pending.keys() & slots
            if not covered or (self.known[stretch] + sum(self.prints[key] for key in covered)) % 2**32 == stated:
                self.known[stretch] = stated
                for key in covered:
                    self.logs.ack(f"{t},{self.unit},{self.feeder},{key // 8},{key % 8},0\n")
                    self.note_verdict(t, key, plain)
                    self.refused = False
                    del self.pending[key]
        if self.last_ack == t:
            self.batches_until = t + SECOND if plain[9] >> 7 and not any(self.lost(t, True)) else 0
        self.change_seat(t)

    def change_seat(self, t: int) -> None:
        if self.welcomed == self.seat:
            return
        oldest = next(iter(self.pending.values()), None)
        if not self.seat or self.refused or oldest and (oldest.moved or t - self.last_ack > 10 * SECOND):
            self.seat, self.feeder, self.index = (
                self.welcomed,
                wire.number(self.welcomed[:2]),
                wire.number(self.welcomed[2:]),
            )
            self.phase = wire.phase(self.feeder, self.index)
            self.next_ms = -(-self.next_ms // 200) * 200 + self.phase % (200 >> self.code)
            self.recent.clear()
            for r in self.pending.values():
                r.moved = False

    def on_welcome(self, t: int, frame: bytes, plain: bytes) -> None:
        boot_count, counter, boot, clock, cluster = struct.unpack_from("<IIQQQ", plain)
        self.is_prompted |= counter == 0
        if boot_count != self.boot or counter not in self.asked:
            return
        asked, relay, worth_w = self.asked.pop(counter)
        self.missed.discard(relay)
        if frame[0] == 0x60:
            self.disowned.add(relay)
            if self.refused or t - self.last_ack > SECOND:
                self.tickets = []
            return
        trip, usual = t - asked, self.round_trip
        self.logs.welcome(f"{t},{self.unit},{trip},{cluster // MS - self.shared.ms()}\n")
        if not self.seat and trip > 400 * MS:
            return
        if not self.seat or trip <= usual + 5 * MS:
            self.offset = cluster + min(trip // 2, 40 * MS) - t
        else:
            self.offset = min(max(self.offset, cluster - t), cluster + trip - t)
        self.round_trip = trip if not usual or trip <= usual * 3 // 2 + 5 * MS else usual * 9 // 8
        self.rank = frame[15]
        self.disowned.clear()
        region, moved, version = struct.unpack_from("<HHQ", plain, 37)
        if not self.seat:
            self.next_ms = (cluster // MS // 200 + 5) * 200
        before = set(self.relays)
        if version >= self.version:
            self.gateways = wire.addresses(plain[49:85])
            if region != self.region:
                self.start_over(t)
            if (feeder := wire.number(plain[32:34]) ^ moved) != self.my_feeder:
                self.my_feeder, self.tickets = feeder, []
                self.stand_down(t)
            self.version, self.region, self.welcomed, self.relays = (
                version,
                region,
                plain[32:37],
                wire.addresses(plain[85:121]),
            )
            self.change_seat(t)
        if wire.number(plain[32:34]) ^ moved == self.my_feeder:
            self.take_ticket(asked, worth_w, *struct.unpack_from("<IIB", plain, 121))
        if relay in self.relays:
            if self.bounds.get(boot, clock) + fast(t) < clock:
                self.bounds = {c: bound for c, bound in self.bounds.items() if c != boot and c not in self.taught}
            self.boots[relay] = boot
            if (bound := clock - fast(asked) + 1) < self.bounds.get(boot, 2**63):
                self.bounds[boot], self.bound_trips[relay] = bound, trip
            self.bound_trips[relay] = min(trip, self.bound_trips.get(relay, trip))
        if set(self.relays) != before:
            self.greet(t)

    def take_ticket(self, asked: int, worth_w: int, roll: int, number: int, life_s: int) -> None:
        """My devices claim all of their headroom or, while held, none. Tickets that are worth nothing aren't kept."""
        if roll and worth_w and asked > self.renounced:
            self.tickets.append(Ticket(roll, number, life_s, asked + life_s * SECOND * 498 // 499))
        self.tickets = [it for it in self.tickets[:-4] if it is self.in_use] + self.tickets[-4:]

    def is_counted(self, c: wire.Command, hold_until: int) -> bool:
        counted = (it for it in self.tickets[::-1] if any(it.roll == r and it.number <= n for r, n in c.counts))
        self.in_use = next((it for it in counted if hold_until <= it.until), None)
        return self.in_use is not None

    def is_held(self, c: wire.Command) -> bool:
        stopped, disarmed, region = self.stop
        bar = max(stopped, disarmed if region == c.region else 0)
        if c.switch == 2 and c.stamp > stopped:
            self.stop = c.stamp, disarmed, region
        elif c.switch == 1 and c.stamp > bar:
            self.stop = stopped, c.stamp, c.region
        self.held_by = bar if not c.switch and c.stamp <= bar else 0
        return bool(c.switch or self.held_by)

    def stand_down(self, t: int) -> None:
        self.acts_until = 0
        if self.appliance:
            self.appliance.stand_down(t)

    def on_command(self, t: int, data: bytes) -> None:
        c = wire.command(self.keys.signers, data)
        if c is None or c.region != self.region or not c.first <= self.my_feeder <= c.last:
            return
        age, at, bounds = 2**62, fast(t), self.bounds
        for clock, issued, _ in c.anchors if c.signed else ():
            if (bound := bounds.get(clock)) is None:
                continue
            if bound + at < issued:
                del bounds[clock]
            else:
                age = min(age, bound + at - issued)
        # The deadline: until when this device would take it, had it heard nothing newer. It was signed after `after`.
        deadline, after = (t + (c.accept - age) * 499 // 500, t - fast(age) - 1) if age < 2**62 else (0, 0)
        newer = c.signed and (c.epoch, c.seq) > self.pair
        applied = False
        if valid := newer and age < min(c.accept, (t - self.started_over) * 498 // 499):
            hold = max(0, min(c.hold_ms, 2000) * MS - age)
            relieves = any(it == self.my_feeder and (low > 0 or high < 0) for it, low, high in c.limits)
            if is_back := relieves and t >= self.hold_until:
                self.tickets, self.renounced = [], t
            self.pair, self.hold_until = (c.epoch, c.seq), t + hold - hold // 499
            self.quota, self.estimate, self.last_command, later = c.quota, c.estimate, data, fast(age) + 2 - at
            self.shared.quotas[c.region] = c.quota
            self.taught = [anchor[0] for anchor in c.anchors[:3]]
            kept = self.taught + [self.boots[relay] for relay in self.relays if relay in self.boots]
            self.bounds = bounds = {clock: bounds[clock] for clock in kept if clock in bounds}
            for clock, issued, slack in c.anchors:
                if clock in kept:
                    bounds[clock] = min(issued + slack + later, bounds.get(clock, 2**63))
            is_idle = self.is_held(c) or not c.classes >> self.kind() & 1
            if applied := is_idle or self.is_counted(c, self.hold_until):
                self.shared.applied[c.region] = self.counted_at = t
            self.is_uncounted = not applied
            if is_back:
                self.greet(t)
            if is_idle or not applied:
                self.stand_down(t)
            else:
                self.acts_until = self.hold_until
                if self.appliance:
                    self.appliance.obey(t, c, self.my_feeder, self.hold_until)
            if c.epoch > self.shared.epochs[c.region]:
                self.shared.epochs[c.region] = c.epoch
        self.logs.command(
            f"{t},{self.unit},{c.region},{c.epoch},{c.seq},{c.response},{c.offset},{c.classes},{c.crc},"
            f"{c.signed:d},{deadline},{after},{applied:d},{self.hold_until},{(t + self.offset) // MS},"
            f"{valid:d},{c.switch},{c.stamp},{self.held_by}\n"
        )
        if newer:
            self.named = {anchor[0] for anchor in c.anchors}
            if not valid:
                self.spare, self.too_old_at = 6 if t - self.too_old_at > 900 * MS else self.spare, t
