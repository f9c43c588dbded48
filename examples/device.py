#!/usr/bin/env python3
"""A home battery that joins a Nordlicht cluster, written from docs/protocol.md alone.

    nordlicht device-keys --dir DIR 900000 > keys.json
    examples/device.py keys.json

It prints what it does as JSON lines. It talks to the servers directly, never through a concentrator, and its
meter is made up. All times are microseconds.
"""

import argparse
import contextlib
import ipaddress
import json
import os
import random
import select
import socket
import struct
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from pyaegis import Aegis128L, DecryptionError

Address = tuple[str, int]

MS, SECOND, WINDOW = 1_000, 1_000_000, 200_000
READING, ACK, JOIN, ROUTE, HELLO, WELCOME, SENTINEL, COMMAND, KEY_LIST = range(0x10, 0xA0, 0x10)
LENGTHS = {ACK: 32, ROUTE: 76, WELCOME: 153, KEY_LIST: 135}
VERDICTS = ("saved", "too_old", "future_dated", "invalid", "not_enrolled", "moved")
BATTERY, HEADROOM_W = 0, 3_000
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

    def is_sentinel(self, window: int, every: int) -> bool:
        turn = ((self.index ^ self.feeder << 16) * 0x85EBCA6B % 2**32) >> 12
        return every != 0 and (turn + window) % 2**32 % every == 0


@dataclass
class Alarm:
    frequency_mhz: int = 0
    activation: int = 0
    quiet: tuple[bool, ...] = ()

    def on_vote(self, frequency_mhz: int, activation: int) -> bool:
        """True for a jump that follows no run of them, unless a command has answered it already."""
        jumped = abs(frequency_mhz - self.frequency_mhz) >= 25
        is_alarm = jumped and sum(self.quiet) >= 2 and abs(activation - self.activation) < 25
        self.frequency_mhz, self.activation = frequency_mhz, activation
        self.quiet = (*self.quiet[-2:], not jumped)
        return is_alarm


@dataclass
class RelayClock:
    boot: int
    first: int
    clock: int
    asked: int

    def latest(self, now: int) -> int:
        return self.clock + (now - self.asked) + (now - self.asked) // 499 + 1


@dataclass
class Reading:
    time_ms: int
    values: bytes
    sent: int
    moved: bool = False


class Device:
    """The protocol, with no socket or clock: call `receive` for each datagram, and `tick` every few ms."""

    def __init__(
        self,
        keys: dict[str, str],
        boot_count: int,
        now: int,
        send: Callable[[bytes, Address], object],
        meter: Callable[[int | None], tuple[int, int, int]],
        report: Callable[..., object],
    ) -> None:
        self.id, self.boot_count, self.booted = int(keys["id"]), boot_count, now
        self.telemetry_key = bytes.fromhex(keys["telemetry_key"])
        self.control_key = bytes.fromhex(keys["control_key"])
        self.root_key = bytes.fromhex(keys.get("root_public_key") or "")
        self.key_list = bytes.fromhex(keys.get("key_list") or "0000" + 2 * keys["command_public_key"])
        self.last_signer: bytes | None = None
        self.send, self.meter, self.report = send, meter, report

        listed = [relay.rpartition(":") for relay in keys["relays"]]
        self.factory_relays = [(host.strip("[]"), int(port)) for host, _, port in listed]
        self.relays: list[Address] = []
        self.gateways: list[Address] = []
        self.clocks: dict[Address, RelayClock] = {}
        self.hellos: dict[int, tuple[Address, int]] = {}
        self.seat: Seat | None = None
        self.welcomed_seat: Seat | None = None
        self.region: int | None = None
        self.clock_offset: int | None = None
        self.hello_counter = self.join_counter = self.round_trip = 0
        self.map_version = self.sentinel_every = self.next_window = 0
        self.greeted = self.joined = now - 60 * SECOND
        self.acked = self.applied = self.quiet_until = now

        self.unacked: dict[int, Reading] = {}
        self.credit, self.answered_sent = 1, 0
        self.alarm, self.activation = Alarm(), 0
        self.highest = (0, 0)
        self.anchored: set[int] = set()
        self.order: int | None = None
        self.hold_until = now

    def tick(self, now: int) -> None:
        self.expire(now)
        if now >= self.quiet_until and now - self.greeted >= self.greeting_interval(now):
            self.greet(now)
        if self.seat is None or self.clock_offset is None:
            return
        self.sample(now, self.seat, now + self.clock_offset)
        if now - self.acked > SECOND and now - self.joined >= 400 * MS:
            self.join(now, self.seat)

    def receive(self, now: int, datagram: bytes) -> None:
        self.expire(now)
        if datagram[:1] == bytes([COMMAND]):
            if reason := self.on_command(now, datagram):
                self.report("rejected", reason=reason, epoch=number(datagram[7:15]), seq=number(datagram[15:23]))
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
                self.on_welcome(now, header[0] != WELCOME, plaintext)
            elif self.seat is not None and header[1:6] == bytes(self.seat):
                if kind == ACK:
                    self.on_ack(now, header)
                else:
                    self.follow(number(plaintext[:8]), plaintext[8:])

    # Joining

    def greeting_interval(self, now: int) -> int:
        if self.clock_offset is None or any(relay not in self.clocks for relay in self.relays):
            return 300 * MS
        silences = (now - self.applied, 900 * MS), (now - self.acked, 3 * SECOND)
        waits = [min(max(patience, silence // 3), 8 * SECOND) for silence, patience in silences if silence > patience]
        return min(waits, default=(6 if self.sentinel_every else 30) * SECOND)

    def greet(self, now: int) -> None:
        self.greeted = now
        self.hellos = {c: hello for c, hello in self.hellos.items() if now - hello[1] < 5 * SECOND}
        if not self.round_trip:
            self.hello_counter = max(self.hello_counter, 2 * ((now - self.booted) // WINDOW) + 1)
        for relay in self.relays or random.sample(self.factory_relays, min(2, len(self.factory_relays))):
            self.hello_counter += 1
            self.hellos[self.hello_counter] = (relay, now)
            trip_ms = min(self.round_trip // MS, 255)
            header = struct.pack("<BIIIB", HELLO, self.id, self.boot_count, self.hello_counter, trip_ms)
            self.send(seal(self.control_key, header + self.key_list[:2]), relay)

    def on_welcome(self, now: int, enrolled: bool, body: bytes) -> None:
        boot_count, counter, relay_boot, relay_clock, cluster_time = struct.unpack_from("<IIQQQ", body)
        if boot_count != self.boot_count or counter not in self.hellos:
            return
        relay, asked = self.hellos.pop(counter)
        self.round_trip = now - asked
        if not enrolled:
            self.report("not_enrolled")
            self.region, self.hold_until, self.quiet_until = None, now, now + 5 * SECOND
            return
        region, self.sentinel_every, version = struct.unpack_from("<HHQ", body, 37)
        if version >= self.map_version:
            if region != self.region:
                self.region, self.hold_until, self.highest, self.clocks = region, now, (0, 0), {}
            self.welcomed_seat = Seat(number(body[32:34]), number(body[34:37]))
            self.relays = addresses(body[85:121])
            self.follow(version, body[49:85])
            self.change_seat()

        known = self.clocks.get(relay)
        if known is None or known.boot != relay_boot:
            self.clocks[relay] = RelayClock(relay_boot, relay_clock, relay_clock, asked)
        elif asked > known.asked:
            known.clock, known.asked = relay_clock, asked

        if self.round_trip <= 400 * MS:
            if self.clock_offset is None:
                boot = cluster_time - (asked - self.booted)
                self.next_window, self.acked = -(-(boot + 600 * MS) // WINDOW), now
            self.clock_offset = cluster_time + min(self.round_trip // 2, 40 * MS) - now

    def change_seat(self) -> None:
        if self.welcomed_seat not in (None, self.seat) and all(r.moved for r in self.unacked.values()):
            self.seat = self.welcomed_seat
            for reading in self.unacked.values():
                reading.moved = False
            self.report("seated", region=self.region, **vars(self.seat))

    def join(self, now: int, seat: Seat) -> None:
        self.joined, self.join_counter = now, self.join_counter + 1
        header = struct.pack("<B5sII", JOIN, bytes(seat), self.boot_count, self.join_counter)
        self.send(seal(self.telemetry_key, header), self.gateways[1])

    def follow(self, version: int, gateways: bytes) -> None:
        if version >= self.map_version:
            self.map_version, self.gateways = version, addresses(gateways)

    # Readings

    def sample(self, now: int, seat: Seat, cluster_time: int) -> None:
        window = cluster_time // WINDOW
        if window < self.next_window or cluster_time % WINDOW < seat.phase_ms() * MS - 5 * MS:
            return
        self.next_window = window + 1
        time_ms = window * 200 + seat.phase_ms()
        frequency_mhz, state, power_w = self.meter(self.order)
        values = struct.pack("<HB", frequency_mhz, state) + power_w.to_bytes(3, "little", signed=True)
        self.report("sampled", time=time_ms, frequency_mhz=frequency_mhz, state=state, power_w=power_w)
        self.unacked[window] = Reading(time_ms, values, now)
        self.transmit(now, seat, self.unacked[window])
        is_alarm = self.alarm.on_vote(frequency_mhz, self.activation) and self.sentinel_every != 0
        if is_alarm or seat.is_sentinel(window, self.sentinel_every):
            sentinel = seal(self.control_key, self.header(SENTINEL, seat, time_ms), values[:2])
            self.send(sentinel, self.relays[seat.index % 2])

        self.unacked = {w: r for w, r in self.unacked.items() if window - w < 600 * SECOND // WINDOW}
        waiting = [r for r in self.unacked.values() if not r.moved]
        due = [r for r in waiting if now - r.sent > 1200 * MS]
        if now - self.acked < SECOND:
            due = [r for r in due if r.sent < self.answered_sent][: self.credit]
        else:
            due = due[:1] if window % 5 == 0 else []
        for reading in due:
            self.transmit(now, seat, reading)

    def header(self, kind: int, seat: Seat, time_ms: int) -> bytes:
        return struct.pack("<B5s6sI", kind, bytes(seat), time_ms.to_bytes(6, "little"), self.boot_count)

    def transmit(self, now: int, seat: Seat, reading: Reading) -> None:
        reading.sent = now
        header = self.header(READING, seat, reading.time_ms)
        self.send(seal(self.telemetry_key, header, reading.values), self.gateways[0])

    def on_ack(self, now: int, header: bytes) -> None:
        if header[0] - ACK >= len(VERDICTS):
            return
        verdict, first, slots = VERDICTS[header[0] - ACK], number(header[6:11]), number(header[11:15])
        for offset in range(4):
            reading = self.unacked.get(first + offset)
            if reading is None or not slots >> 8 * offset & 1:
                continue
            self.acked, self.credit = now, header[15]
            self.answered_sent = max(self.answered_sent, reading.sent)
            if verdict == "moved":
                reading.moved = True
            else:
                del self.unacked[first + offset]
                self.report("acked", time=reading.time_ms, verdict=verdict)
            patience = 5 * SECOND if verdict == "not_enrolled" else 300 * MS
            if verdict in ("moved", "future_dated", "not_enrolled") and now - self.greeted > patience:
                self.greet(now)
        self.change_seat()

    # Commands

    def command_keys(self) -> set[bytes]:
        return {self.key_list[2:34], self.key_list[34:66]}

    def on_key_list(self, now: int, key_list: bytes) -> None:
        if number(key_list[:2]) <= number(self.key_list[:2]) or not is_signed(key_list, self.root_key):
            return
        self.key_list = key_list
        self.report("key_list", key_list=key_list.hex())
        if self.last_signer and self.last_signer not in self.command_keys():
            self.last_signer, self.hold_until, self.highest, self.clocks = None, now, (0, 0), {}

    def on_command(self, now: int, command: bytes) -> str | None:
        """Applies the command, or returns why not."""
        if len(command) < 96 or len(command) != 96 + 20 * command[30] + 6 * command[31]:
            return "malformed"
        region, first, last, epoch, seq, activation, boost, classes, hold_ms, count = struct.unpack_from(
            "<HHHQQhhBHB", command, 1
        )
        if self.welcomed_seat is None or region != self.region or not first <= self.welcomed_seat.feeder <= last:
            return "not_mine"
        if (epoch, seq) <= self.highest:
            return "superseded"
        if not (signer := next((key for key in self.command_keys() if is_signed(command, key)), None)):
            return "forged"
        self.last_signer = signer

        anchors = list(struct.iter_unpack("<QQI", command[32 : 32 + 20 * count]))
        anchored = {boot for boot, _, _ in anchors}
        clocks = [self.clocks[relay] for relay in self.relays if relay in self.clocks]
        if anchored != self.anchored and any(clock.boot not in anchored for clock in clocks):
            self.greet(now)
        self.anchored = anchored
        ages = [
            age
            for boot, issued, accept in anchors
            for clock in clocks
            if boot == clock.boot and issued >= clock.first
            if (age := max(0, clock.latest(now) - issued)) < accept
        ]
        if not ages:
            if now - self.greeted >= 900 * MS:
                self.greet(now)
            return "stale"

        order, self.activation = activation + boost, activation
        for feeder, low, high in struct.iter_unpack("<Hhh", command[32 + 20 * count : -64]):
            if feeder == self.welcomed_seat.feeder:
                order = min(max(order, low), high)
        hold = max(0, min(hold_ms, 2000) * MS - min(ages))
        self.highest, self.applied, self.hold_until = (epoch, seq), now, now + hold - hold // 499
        self.order = max(-1000, min(order, 1000)) if classes >> BATTERY & 1 else None
        self.report("applied", epoch=epoch, seq=seq, order=self.order, hold_us=self.hold_until - now)
        return None

    def expire(self, now: int) -> None:
        if self.order is not None and now >= self.hold_until:
            self.order = None
            self.report("reverted")


def clock() -> int:
    """Unlike `time.monotonic`, this counts sleep."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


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


def battery_meter(order: int | None) -> tuple[int, int, int]:
    """Frequency in mHz, state and power in W. The safe default is to idle."""
    state = BATTERY | (order is not None) << 2 | 8 << 3
    return round(random.gauss(50_000, 5)), state, round(random.gauss(-(order or 0) * HEADROOM_W / 1000, 20))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("keys", type=Path, help="a line of `nordlicht device-keys`; its flash is beside it")
    path = parser.parse_args().keys
    try:
        keys = json.loads(path.read_text())
        listed = path.with_name(path.name + ".list")
        if listed.exists():
            keys["key_list"] = listed.read_text()
        boot_count = raise_boot_count(path.with_name(path.name + ".boots"))
    except (OSError, ValueError) as error:
        parser.error(f"{path}: {error}")
    link = socket.socket(socket.AF_INET6 if keys["relays"][0][0] == "[" else socket.AF_INET, socket.SOCK_DGRAM)

    def send(datagram: bytes, address: Address) -> None:
        with contextlib.suppress(OSError):  # A link that is down is loss like any other.
            link.sendto(datagram, address)

    def report(event: str, **facts: object) -> None:
        if event == "key_list":
            save(listed, facts["key_list"])
        print(json.dumps({"at_us": clock(), "event": event, **facts}), flush=True)

    device = Device(keys, boot_count, clock(), send, battery_meter, report)
    while True:
        if select.select([link], [], [], 0.004)[0]:
            datagram = link.recv(1200)
            device.receive(clock(), datagram)
        device.tick(clock())


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
