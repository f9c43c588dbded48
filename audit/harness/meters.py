"""Devices that only report. They keep to docs/protocol.md at any interval, with any values and with any backlog."""

import contextlib
import json
import os
import random
import selectors
import socket
import struct
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

from pyaegis import DecryptionError

from device import CIPHER, Seat, addresses, frames, number, seal

from .api import now_ms
from .deployment import Deployment
from .waiting import wait_for

SAVED, NOT_NOW = 0, 5
"""Verdicts of an ack."""
Address = tuple[str, int]


@dataclass(eq=False)
class Sample:
    """One reading."""

    device: int
    time: int
    interval: int = 0
    """The protocol's code: 0 for 200 ms, up to 3 for 25 ms."""
    watts: int = 1000
    mhz: int = 50_000
    sent: float = 0
    verdict: int | None = None

    def __post_init__(self) -> None:
        bits, odd = self.mhz | self.watts % 2**24 << 24, 0x9E3779B97F4A7C15
        mixed = ((self.time * 4 + self.interval) * odd ^ bits) * odd % 2**64
        hashed = (mixed ^ mixed >> 32) * odd % 2**64 >> 32
        self.plain, self.print = bits.to_bytes(6, "little"), hashed & ~255 | 1 if self.interval else hashed

    @property
    def slot(self) -> int:
        return self.time % 200 // (200 >> self.interval)


class Meter:
    def __init__(self, id: int, key: bytes, seat: Seat, link: socket.socket, gateways: Sequence[Address]) -> None:
        self.id, self.key, self.link, self.gateways = id, key, link, gateways
        self.feeder, self.seat, self.phase, self.turn = seat.feeder, bytes(seat), seat.phase_ms(), id
        self.held: dict[tuple[int, int], Sample] = {}
        """What has had no verdict, by window and slot."""
        self.known: dict[int, int] = {}
        """The fingerprint of what is saved of each stretch."""
        self.due: list[tuple[int, int]] = []
        self.credit, self.acked, self.joined, self.answered_sent = 256, time.monotonic(), 0.0, 0.0
        self.counter = self.version = self.answered_time = self.window = self.interval = 0
        self.is_on = True

    def counted(self, kind: int) -> bytes:
        self.counter += 1
        return struct.pack("<B5sII", kind, self.seat, 1, self.counter)

    def single(self, it: Sample) -> bytes:
        header = bytes([0x10 + it.interval]) + self.seat + it.time.to_bytes(6, "little") + struct.pack("<I", 1)
        return seal(self.key, header, it.plain)

    def batches(self, samples: Iterable[Sample]) -> Iterator[bytes]:
        rest = sorted(samples, key=lambda it: it.time)
        while rest:
            first, count = rest[0], 1
            for it in rest[1:120]:
                if it.interval != first.interval or it.time - first.time >= 65_536:
                    break
                count += 1
            some, rest = rest[:count], rest[count:]
            if count == 1:
                yield self.single(first)
                continue
            body = b"".join(struct.pack("<H", it.time - first.time) + it.plain for it in some)
            header = self.counted(0xE0 + first.interval) + bytes([count])
            yield seal(self.key, header, first.time.to_bytes(6, "little") + body)

    def on_ack(self, header: bytes, body: bytes) -> None:
        first, (slots, fingerprint, credit) = number(header[6:11]), struct.unpack_from("<IIH", body)
        bits = [bit for bit in range(32) if slots >> bit & 1]
        places = [(first + bit, 0) if header[0] & 8 else (first + bit // 8, bit % 8) for bit in bits]
        named, verdict, held = [self.held[it] for it in places if it in self.held], header[0] & 7, len(self.held)
        if verdict != NOT_NOW and fingerprint == sum(it.print for it in named) % 2**32:
            for it in named:
                self.settle(it, verdict)
                stretch = it.time // 5000
                self.known[stretch] = (self.known.get(stretch, 0) + it.print * (verdict == SAVED)) % 2**32
        for summary, fingerprint in struct.iter_unpack("<II", body[10:26]):
            self.on_summary(first // 25 - 1 + (summary >> 28), summary, fingerprint)
        if len(self.held) < held:
            self.credit, self.acked = credit & 0x7FFF, time.monotonic()

    def on_summary(self, stretch: int, bits: int, fingerprint: int) -> None:
        if not (mask := bits & 2**25 - 1):
            return
        last, last_slots = mask.bit_length() - 1, (bits >> 25 & 7) + 1
        steps = [step for step in range(25) if mask >> step & 1] if self.held else []
        places = [(25 * stretch + step, slot) for step in steps for slot in range(8 if step < last else last_slots)]
        covered = [self.held[it] for it in places if it in self.held]
        if not covered or fingerprint == (self.known.get(stretch, 0) + sum(it.print for it in covered)) % 2**32:
            for it in covered:
                self.settle(it, SAVED)
            self.known[stretch] = fingerprint

    def settle(self, it: Sample, verdict: int) -> None:
        del self.held[it.time // 200, it.slot]
        it.verdict = verdict
        self.answered_sent, self.answered_time = max(self.answered_sent, it.sent), max(self.answered_time, it.time)

    def retries(self, now: float) -> list[Sample]:
        turn, held = self.window + self.turn, self.held.values()
        if self.is_on and now - self.acked > 5 and turn % 5 == 0:
            return [min(held, key=lambda it: it.time)]
        if self.is_on:
            lost = [it for it in held if it.time < self.answered_time and it.sent <= self.answered_sent]
        else:
            lost = [it for it in held if now - it.sent >= 1.2]
        credit, count = (self.credit << self.interval) * (now - self.acked < 1), min(max(len(lost), 1), 16)
        most = count * ((turn + 1) * credit // (256 * count) - turn * credit // (256 * count)) + (not self.is_on)
        if most and lost:
            oldest = min(it.time for it in lost) // 5000
            lost.sort(key=lambda it: (it.time // 5000, it.sent if it.time // 5000 == oldest else 0, it.time))
        return lost[:most]


class Meters:
    """Each feeder's meters share a socket, as behind a concentrator. They take the time from the API."""

    def __init__(self, cluster: Deployment, sizes: list[int], feeders: Iterable[int] | None = None) -> None:
        self.lock, self.sockets = threading.RLock(), selectors.DefaultSelector()
        self.all: list[Meter] = []
        self.samples: dict[tuple[int, int], list[Sample]] = defaultdict(list)
        """All that was sampled, by feeder and window."""
        self.interval: Callable[[Meter, int], int] = lambda meter, window: 0
        self.values: Callable[[Meter, int], dict[str, int]] = lambda meter, time_ms: {}
        self.arrives: Callable[[Meter, Address], bool] = lambda meter, address: True
        self.sends_live: Callable[[Sample], bool] = lambda sample: True
        """Otherwise the first frame with this reading is lost."""
        names = cluster.named("gateway")
        self.gateways = [(cluster.nodes[it]["public"].rpartition(":")[0], cluster.port(it)) for it in names]
        self.offset_ms = wait_for("the time", lambda: now_ms(cluster)) - time.monotonic() * 1000
        placed = cluster.get("/v1/placement")["feeders"]
        for feeder in range(len(sizes)) if feeders is None else feeders:
            first, link = sum(sizes[:feeder]), socket.socket(type=socket.SOCK_DGRAM)
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            link.setblocking(False)
            self.sockets.register(link, selectors.EVENT_READ, link)
            lines = cluster.cli("device-keys", *map(str, range(first, first + sizes[feeder]))).splitlines()
            route = [self.gateways[placed[feeder][part]] for part in ("owner", "copy")]
            keys = [bytes.fromhex(json.loads(line)["telemetry_key"]) for line in lines]
            self.all += [Meter(first + index, key, Seat(feeder, index), link, route) for index, key in enumerate(keys)]
        self.by_seat = {meter.seat: meter for meter in self.all}

    def now_ms(self) -> int:
        return int(time.monotonic() * 1000 + self.offset_ms)

    def start(self) -> "Meters":
        threading.Thread(target=self.run, daemon=True).start()
        return self

    def wait_for_acks(self) -> None:
        """Until every meter has had a new reading acked."""
        began = self.now_ms()
        wait_for("acks", lambda: all(meter.answered_time > began for meter in self.all if meter.is_on))

    def switch(self, is_on: bool) -> None:
        """A meter that is off samples nothing, and goes on sending what it holds."""
        for meter in self.all:
            meter.is_on = is_on

    def backlog(self, start: int, end: int, meters: Sequence[Meter] | None = None) -> list[Sample]:
        """The meters have been offline for this time. They send these readings as their credit allows."""
        with self.lock:
            windows = range(start // 200, end // 200)
            return [
                self.sample(meter, at, meter.interval)
                for meter in meters or self.all
                for window in windows
                for at in self.times(meter, window)
            ]

    def send_now(self, samples: list[Sample]) -> None:
        with self.lock:
            for meter in self.all:
                for frame in meter.batches(it for it in samples if it.device == meter.id):
                    meter.link.sendto(frame, meter.gateways[0])

    def sample(self, meter: Meter, at: int, interval: int) -> Sample:
        it = Sample(meter.id, at, interval, **self.values(meter, at))
        meter.held[at // 200, it.slot] = it
        self.samples[meter.feeder, at // 200].append(it)
        return it

    def times(self, meter: Meter, window: int) -> range:
        meter.interval = self.interval(meter, window)
        step = 200 >> meter.interval
        return range(window * 200 + meter.phase % step, window * 200 + 200, step)

    def run(self) -> None:
        try:
            while True:
                ready = self.sockets.select(0.01)
                with self.lock:
                    for key, _ in ready:
                        with contextlib.suppress(OSError):
                            while True:
                                self.receive(key.data.recv(1500))
                    self.tick()
                time.sleep(0.003)
        except Exception:
            traceback.print_exc()
            os._exit(2)

    def receive(self, datagram: bytes) -> None:
        for frame in frames(datagram):
            if not (meter := self.by_seat.get(frame[1:6])):
                continue
            with contextlib.suppress(DecryptionError):
                body = bytes(CIPHER.decrypt(meter.key, frame[:16], frame[16:]))
                if frame[0] & 0xF0 == 0x20:
                    meter.on_ack(frame[:16], body)
                elif frame[0] == 0x40 and number(body[:8]) >= meter.version:
                    meter.version, meter.gateways = number(body[:8]), addresses(body[8:])

    def tick(self) -> None:
        now, time_ms = time.monotonic(), self.now_ms()
        out: dict[tuple[socket.socket, Address], list[bytes]] = defaultdict(list)
        for meter in self.all:
            for frame, address in self.frames_of(meter, now, time_ms):
                out[meter.link, address] += [frame] * self.arrives(meter, address)
        for (link, address), due in out.items():
            datagram = b""
            for frame in [*due, bytes(1201)]:
                if datagram and len(datagram) + len(frame) > 1200:
                    with contextlib.suppress(OSError):
                        link.sendto(datagram, address)
                    datagram = b""
                datagram += frame

    def frames_of(self, meter: Meter, now: float, time_ms: int) -> Iterator[tuple[bytes, Address]]:
        window = time_ms // 200
        if is_new := window > meter.window:
            missed = range(max(meter.window + 1, window - 2) if meter.window else window, window + 1)
            meter.window = window
            meter.due += [(at, meter.interval) for it in missed if meter.is_on for at in self.times(meter, it)]
        while meter.due and meter.due[0][0] <= time_ms:
            sample = self.sample(meter, *meter.due.pop(0))
            sample.sent = now
            if self.sends_live(sample):
                yield meter.single(sample), meter.gateways[0]
        if not (is_new and meter.held):
            return
        for sample in (again := meter.retries(now)):
            sample.sent = now
        yield from ((frame, meter.gateways[0]) for frame in meter.batches(again))
        if now - meter.acked > 1 and now - meter.joined >= 0.39:
            # In place of a relay, it asks any gateway once neither of its own has answered.
            meter.joined, asked = now, meter.gateways[1] if now - meter.acked < 3 else random.choice(self.gateways)
            yield seal(meter.key, meter.counted(0x30)), asked
