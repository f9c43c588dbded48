"""Devices, each with a socket of its own. They record what they send and what they receive.

A *unit* is one piece of hardware, and two units may have one device id. On purpose they lose 1% of readings and acks,
repeat some acked readings, send a few invalid ones, and fall silent at times. In a storm, every second one ignores its
credit and floods the gateway with replays.
"""

import collections
import contextlib
import random
import socket
import struct
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from . import wire
from .appliance import BASELINE_W, CHARGER, HEADROOM_W, Appliance
from .wire import Address, fast
from .world import CALM, DRAIN, MS, MUTE, OFF, OFFLINE, ON, REGIONS, SECOND, STORM, UNHEARD, Grid, Shared, now

MISPRINTED = 7  # In place of a verdict, for an ack whose fingerprint is not that of this unit's readings.
MISSUMMED = 6  # The same for a summary, at its first slot.


@dataclass(slots=True)
class Reading:
    values: wire.Values
    frame: bytes
    sent: int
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
        self.telemetry, self.control, self.public = (
            bytes.fromhex(keys[name]) for name in ("telemetry_key", "control_key", "command_public_key")
        )
        self.flashed: list[Address] = [(a.split(":")[0], int(a.split(":")[1])) for a in keys["relays"]]
        self.rng, self.loss = random.Random(f"{seed} {unit}"), random.Random(f"{seed} {unit} loss")
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.socket.bind((ip, 0))
        self.code = self.rng.choice((1, 2, 3)) if unit % 64 == 5 else 0
        self.boot, self.switch, self.leap_s = keys.get("boot", 0), OFF, 0
        self.physical: bool = keys["appliance"]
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
        self.version = self.route_version = self.region = self.my_feeder = -1
        self.relays = self.rng.sample(self.flashed, 2)
        self.gateways: list[Address] = []
        # Greetings.
        self.hellos = self.counter = self.greeted = self.tries = self.retry_at = 0
        self.asked: dict[int, tuple[int, Address, int]] = {}
        self.unanswered: set[Address] = set()
        self.missed: set[Address] = set()
        self.disowned: set[Address] = set()
        self.tickets: list[Ticket] = []
        self.in_use: Ticket | None = None
        self.is_uncounted = False
        self.held_by = self.told_held_by = self.renounced = 0
        # Readings.
        self.known: collections.Counter[int] = collections.Counter()  # Each stretch's fingerprint so far.
        self.recent: collections.deque[bytes] = collections.deque(maxlen=22)
        self.next_ms = self.silent_until = self.joined = self.retried = self.answered = 0
        self.last_ack, self.credit, self.refused, self.voted = t, 256, False, 50_000
        self.applied, self.appliance = t, None
        self.reported_to: Address | None = None
        self.has_reported = False
        self.forget_commands()

    def forget_commands(self) -> None:
        self.pair, self.quota, self.last_command = (0, 0), 16, b""
        self.hold_until = self.acts_until = 0
        self.bounds: dict[int, int] = {}  # For each clock, `reading - fast(at) + 1`.
        self.first: dict[int, int] = {}
        self.boots: dict[Address, int] = {}
        self.taught: list[int] = []
        self.named: set[int] = set()

    def drop(self, t: int, why: str, keys: list[int]) -> None:
        for key in keys:
            del self.pending[key]
            self.logs.dropped(f"{t},{self.unit},{key // 8},{key % 8},{why}\n")

    def send(self, frame: bytes, to: Address) -> None:
        if self.switch != OFFLINE and (self.switch != UNHEARD or to in self.flashed):
            with contextlib.suppress(OSError):  # A cut is loss like any other.
                self.socket.sendto(frame, to)

    def send_counted(self, key: bytes, first: int, to: Address, plain: bytes = b"") -> None:
        self.counter += 1
        self.send(wire.counted(key, first, self.seat, self.boot, self.counter, plain), to)

    def is_slow(self) -> bool:
        return self.physical and self.home_region == CALM

    def kind(self) -> int:
        return CHARGER if self.is_slow() else int(self.id) % 4

    def greet(self, t: int, not_within: int = 0) -> None:
        if t - self.greeted >= not_within:
            self.greeted, self.tries, self.retry_at, self.unanswered = t, 0, t, set(self.relays)
            self.repeat_hellos(t)

    def repeat_hellos(self, t: int) -> None:
        if not self.unanswered or t < self.retry_at:
            return
        self.tries += 1
        flags = self.kind() | sum(4 << r for r, relay in enumerate(self.relays) if relay in self.missed and self.seat)
        flags |= 16 * bool(self.pending and t - self.last_ack > SECOND)
        flags |= 32 * (self.is_uncounted and t < self.hold_until)
        watts = BASELINE_W * self.physical, HEADROOM_W * (not self.held_by), HEADROOM_W * (not self.held_by)
        claim = wire.claim(watts, (0xFFFFFF, 0xFFFFFF), 2200 if self.is_slow() else 55)
        if self.held_by:
            self.tickets, self.renounced = [], t
        trip_ms, self.told_held_by = min(max(self.round_trip // MS, bool(self.seat)), 255), self.held_by
        for relay in self.unanswered | set(self.flashed if self.tries % 5 == 0 else ()):
            self.hellos += 1
            self.asked.pop(self.hellos - 32, None)
            self.asked[self.hellos] = now(), relay, watts[1]
            self.missed.add(relay)
            head = self.id, self.boot, self.hellos, trip_ms, 0
            self.send(wire.hello(self.control, head, flags, claim, self.held_by), relay)
        self.retry_at = t + (190 if self.tries <= 3 else 390 if self.tries <= 6 else 790) * MS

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
            self.greet(t, 3 * SECOND if self.disowned else SECOND)
            self.repeat_hellos(t)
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
        if main_slot:
            self.keep_in_touch(t, ms // 200, sampling)
            if mode == STORM and self.unit % 2:  # The others show whether acked readings survive unaided.
                self.send(b"".join(self.recent), self.gateways[0])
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
        if self.appliance:
            watts, state = round(self.appliance.watts) + rng.randint(-20, 20), self.appliance.state(t)
        values, slot = (self.code + 4 * wire.EDITION * self.has_reported, ms, mhz, state, watts), ms % 200 // interval
        frame = wire.reading(self.telemetry, self.seat, self.boot, *values)
        self.logs.sent(f"{t},{self.unit},{ms // 200},{slot},{ms},{interval},{mhz},{state},{watts}\n")
        if not self.pending:
            self.last_ack = max(self.last_ack, t - 400 * MS)  # Silence counts only while an ack is owed.
        self.pending[ms // 200 * 8 + slot] = Reading(values, frame, t)
        self.prints[ms // 200 * 8 + slot] = wire.fingerprint(*values)
        if self.loss.random() > 0.01:
            self.send(frame, self.gateways[0])
        if self.recent and self.loss.random() < 0.01:
            self.send(self.recent[0], self.gateways[0])
        self.recent.append(frame)
        if main_slot and self.rank < (self.quota if t < self.hold_until else 16):
            news, self.voted = abs(mhz - self.voted) >= 25, mhz
            vote = wire.le(ms // 200, 5) + wire.le(mhz, 2)
            self.send_counted(self.control, 0xC0 + news, self.relays[self.index % 2], vote)

    def keep_in_touch(self, t: int, window: int, sampling: bool) -> None:
        no_ack, no_command = t - self.last_ack if self.pending else 0, t - self.applied
        turn = window + self.feeder * 61 + self.phase // 20 * 110
        if turn % (max(1, self.tickets[-1].life_s * 5 // 3) if self.tickets else 100) == 0:
            self.greet(t)
        if no_ack > SECOND:
            self.reported_to = None
        if turn % 100 == 0 or no_ack <= SECOND and self.reported_to != self.gateways[0]:
            self.reported_to, self.has_reported = self.gateways[0], True
            report = struct.pack("<hHH", BASELINE_W * self.physical, HEADROOM_W, HEADROOM_W)
            self.send_counted(self.telemetry, 0xB0, self.gateways[0], report)
        if no_command > 900 * MS:
            self.greet(t, 3 * SECOND if self.disowned else min(no_command // 4, 800 * MS))
        lacks_a_clock = not self.named >= {self.boots.get(relay) for relay in self.relays}
        if no_ack > 3 * SECOND or lacks_a_clock or self.is_uncounted or self.held_by != self.told_held_by:
            self.greet(t, 3200 * MS)
        self.repeat_hellos(t)
        if no_ack > SECOND and t - self.joined > 390 * MS:
            self.joined = t
            self.send_counted(self.telemetry, 0x30, self.gateways[1])
        if self.pending and next(iter(self.pending)) // 8 < window - 3000:
            self.drop(t, "expired", [key for key in self.pending if key // 8 < window - 3000])
        credit, share = self.credit << self.code, (window + self.index) % 256
        budget = min(120, (share + 1) * credit // 256 - share * credit // 256)
        if no_ack > SECOND:
            budget = int(no_ack < 2 * SECOND or not sampling or t - self.retried > SECOND)
        lost: list[Reading] = []
        for r in self.pending.values():
            if len(lost) == budget or lost and not 0 < r.values[1] - lost[0].values[1] < 2**16:
                break
            if not r.moved and t - r.sent > 1200 * MS and (r.sent < self.answered or no_ack > SECOND or not sampling):
                self.retried = r.sent = t
                lost.append(r)
        if len(lost) > 1:
            self.counter += 1
            readings = [r.values for r in lost]
            self.send(wire.batch(self.telemetry, self.seat, self.boot, self.counter, readings), self.gateways[0])
        elif lost:
            self.send(lost[0].frame, self.gateways[0])
        if self.pending and next(iter(self.pending.values())).moved:
            self.greet(t, 400 * MS)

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
            plain = wire.unseal(self.control if kind == wire.WELCOME else self.telemetry, frame)
            if plain is None:
                continue
            if kind == wire.WELCOME:
                self.on_welcome(t, frame, plain)
            elif kind == wire.ACK and frame[1:6] == self.seat:
                self.on_ack(t, frame, plain)
            elif frame[0] == 0x40 and frame[1:6] == self.seat and wire.number(plain[:8]) >= self.route_version:
                self.route_version, self.gateways = wire.number(plain[:8]), wire.addresses(plain[8:])

    def on_ack(self, t: int, frame: bytes, plain: bytes) -> None:
        keys, stated = wire.acked_slots(frame, plain), wire.number(plain[4:8])
        verdict = frame[0] & 7 if sum(self.prints.get(key, 1) for key in keys) % 2**32 == stated else MISPRINTED
        # A repeat, or an ack that is "lost", is recorded all the same: it was promised.
        arrives = self.loss.random() > 0.01
        heard = arrives and bool(keys) and verdict != MISPRINTED and all(key in self.pending for key in keys)
        if heard:
            self.last_ack, self.credit = t, wire.number(plain[8:10]) & 0x7FFF
        for key in keys:
            self.logs.ack(f"{t},{self.unit},{self.feeder},{key // 8},{key % 8},{verdict}\n")
            if heard and (r := self.pending.get(key)):
                self.answered = max(self.answered, r.sent)
                self.refused = verdict == 4 or self.refused and verdict != 0
                if verdict == 5:
                    r.moved = True
                else:
                    del self.pending[key]
                    self.known[key // 200] += self.prints[key] * (verdict == 0)
        if heard and verdict in (2, 4, 5):
            self.greet(t, 3 * SECOND if self.disowned else 400 * MS)
        for stretch, slots, stated in wire.summaries(frame, plain) if arrives else []:
            # With one reading a window the bits name the saved readings exactly, so even settled ones can be checked.
            if self.code == 0 and sum(self.prints.get(key, 1) for key in slots[::8]) % 2**32 != stated:
                self.logs.ack(f"{t},{self.unit},{self.feeder},{slots[0] // 8},0,{MISSUMMED}\n")
            covered = self.pending.keys() & slots
            if not covered or (self.known[stretch] + sum(self.prints[key] for key in covered)) % 2**32 == stated:
                self.known[stretch] = stated
                for key in covered:
                    self.logs.ack(f"{t},{self.unit},{self.feeder},{key // 8},{key % 8},0\n")
                    self.answered = max(self.answered, self.pending.pop(key).sent)
                    self.last_ack, self.credit, self.refused = t, wire.number(plain[8:10]) & 0x7FFF, False
        self.change_seat()

    def change_seat(self) -> None:
        if self.welcomed == self.seat:
            return
        if not self.seat or self.refused or self.pending and next(iter(self.pending.values())).moved:
            self.seat, self.feeder, self.index = (
                self.welcomed,
                wire.number(self.welcomed[:2]),
                wire.number(self.welcomed[2:]),
            )
            self.phase = wire.phase(self.feeder, self.index)
            self.next_ms = -(-self.next_ms // 200) * 200 + self.phase % (200 >> self.code)
            self.recent.clear()
            for r in self.pending.values():
                r.moved, r.frame = False, wire.reading(self.telemetry, self.seat, self.boot, *r.values)

    def on_welcome(self, t: int, frame: bytes, plain: bytes) -> None:
        boot_count, counter, boot, clock, cluster = struct.unpack_from("<IIQQQ", plain)
        if boot_count != self.boot or counter not in self.asked:
            return
        asked, relay, worth_w = self.asked.pop(counter)
        self.unanswered.discard(relay)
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
        if version >= self.route_version:
            self.route_version, self.gateways = version, wire.addresses(plain[49:85])
        if version >= self.version:
            if region != self.region:
                self.forget_commands()
            if (feeder := wire.number(plain[32:34]) ^ moved) != self.my_feeder:
                self.my_feeder, self.tickets = feeder, []
                self.stand_down(t)
            self.version, self.region, self.welcomed, self.relays = (
                version,
                region,
                plain[32:37],
                wire.addresses(plain[85:121]),
            )
            self.change_seat()
        if wire.number(plain[32:34]) ^ moved == self.my_feeder:
            self.take_ticket(asked, worth_w, *struct.unpack_from("<IIB", plain, 121))
        if relay in self.relays:
            if self.bounds.get(boot, clock) + fast(t) < clock:
                self.bounds = {c: bound for c, bound in self.bounds.items() if c != boot and c not in self.taught}
            self.boots[relay] = boot
            self.first.setdefault(boot, clock)
            self.bounds[boot] = min(clock - fast(asked) + 1, self.bounds.get(boot, 2**63))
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
        c = wire.command(self.public, data)
        if c is None or c.region != self.region or not c.first <= self.my_feeder <= c.last:
            return
        age, at, bounds = 2**62, fast(t), self.bounds
        for clock, issued, _ in c.anchors if c.signed else ():
            if (bound := bounds.get(clock)) is None:
                continue
            if bound + at < issued:
                del bounds[clock]
            elif bound + at - issued < age and (self.pair != (0, 0) or issued >= self.first.get(clock, 2**64)):
                age = bound + at - issued
        # The deadline: until when this device would take it, had it heard nothing newer. It was signed after `after`.
        deadline, after = (t + (c.accept - age) * 499 // 500, t - fast(age) - 1) if age < 2**62 else (0, 0)
        newer = c.signed and (c.epoch, c.seq) > self.pair
        applied = False
        if valid := newer and age < c.accept:
            hold = max(0, min(c.hold_ms, 2000) * MS - age)
            relieves = any(it == self.my_feeder and (low > 0 or high < 0) for it, low, high in c.limits)
            if is_back := relieves and t >= self.hold_until:
                self.tickets, self.renounced = [], t
            self.pair, self.hold_until = (c.epoch, c.seq), t + hold - hold // 499
            self.quota, self.last_command, later = c.quota, data, fast(age) + 2 - at
            self.taught = [anchor[0] for anchor in c.anchors[:3]]
            kept = self.taught + [self.boots[relay] for relay in self.relays if relay in self.boots]
            self.bounds = bounds = {clock: bounds[clock] for clock in kept if clock in bounds}
            for clock, issued, slack in c.anchors:
                if clock in kept:
                    bounds[clock] = min(issued + slack + later, bounds.get(clock, 2**63))
            is_idle = self.is_held(c) or not c.classes >> self.kind() & 1
            if applied := is_idle or self.is_counted(c, self.hold_until):
                self.shared.applied[c.region] = t
            self.applied, self.is_uncounted = t, not applied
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
                self.greet(t, 400 * MS)
