"""The frames of docs/protocol.md, version 2, written from that page alone."""

import functools
import ipaddress
import struct
import zlib
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from pyaegis import Aegis128L, DecryptionError

AEGIS = Aegis128L(tag_size=16)
Address = tuple[str, int]
ACK, ROUTE, WELCOME, COMMAND, KEY_LIST = 2, 4, 6, 8, 9
LENGTH = {ACK: 32, ROUTE: 76, WELCOME: 153, KEY_LIST: 135}


class Command(NamedTuple):
    region: int
    first: int
    last: int
    epoch: int
    seq: int
    mhz: int
    response: int
    offset: int
    boost: int
    classes: int
    quota: int
    hold_ms: int
    accept: int
    anchors: list[tuple[int, int, int]]  # clock, issued, slack
    limits: list[tuple[int, int, int]]  # feeder, low, high
    crc: int
    signed: bool


def le(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little", signed=value < 0)


def number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def fast(t: int) -> int:
    return t + t // 499


@functools.lru_cache(maxsize=256)
def addresses(data: bytes) -> list[Address]:
    return [(str(ipaddress.IPv6Address(ip).ipv4_mapped), port) for ip, port in struct.iter_unpack("<16sH", data)]


def phase(feeder: int, index: int) -> int:
    return ((index + feeder * 7919) * 0x9E3779B9 % 2**32 * 200) >> 32


def seal(key: bytes, header: bytes, plain: bytes = b"") -> bytes:
    return header + bytes(AEGIS.encrypt(key, header, plain))


def unseal(key: bytes, frame: bytes) -> bytes | None:
    try:
        return bytes(AEGIS.decrypt(key, frame[:16], frame[16:]))
    except DecryptionError:
        return None


def reading(key: bytes, seat: bytes, boot: int, code: int, ms: int, mhz: int, state: int, watts: int) -> bytes:
    header = bytes([0x10 + code]) + seat + le(ms, 6) + le(boot, 4)
    return seal(key, header, le(mhz, 2) + le(state, 1) + le(watts, 3))


def counted(key: bytes, first: int, seat: bytes, boot: int, counter: int, plain: bytes = b"") -> bytes:
    """A join (0x30), a headroom report (0xB0) or a vote (0xC0)."""
    return seal(key, struct.pack("<B5sIIH", first, seat, boot, counter, 0), plain)


def hello(key: bytes, device: int, boot: int, counter: int, round_trip_ms: int) -> bytes:
    return seal(key, struct.pack("<BIIIBH", 0x52, device, boot, counter, round_trip_ms, 0))


@functools.lru_cache(maxsize=256)  # Many devices get the same bytes, so a process verifies them once.
def command(public_key: bytes, data: bytes) -> Command | None:
    if len(data) < 107 or number(data[1:3]) != 2 or len(data) != 107 + 20 * data[41] + 6 * data[42]:
        return None
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(data[-64:], data[:-64])
        signed = True
    except InvalidSignature:
        signed = False
    anchors = list(struct.iter_unpack("<QQI", data[43 : 43 + 20 * data[41]]))
    limits = list(struct.iter_unpack("<Hhh", data[43 + 20 * data[41] : -64]))
    return Command._make((*struct.unpack_from("<HHHQQHhhhBBHI", data, 3), anchors, limits, zlib.crc32(data), signed))


def check_vectors() -> None:
    telemetry, control, seat = bytes(range(16)), bytes(range(16, 32)), le(17, 2) + le(1234, 3)
    ms = 1_800_000_000_048
    assert phase(17, 1234) == 48
    assert reading(telemetry, seat, 3, 0, ms, 49987, 0x4C, -2500).hex().endswith("ffea6b7507ce8ee523ef666303ef")
    assert counted(control, 0xC0, seat, 3, 2, le(ms // 200, 5) + le(49987, 2)).hex().endswith("76bbce5d23a2fed589")
    assert counted(telemetry, 0x30, seat, 3, 1).hex().endswith("ece1151b4b5bca755ccd9d1f69346229")
    assert hello(control, 70000, 3, 2, 10).hex().endswith("2ef870886fe97ed939bae846ffe8dec7")
    ack = bytes.fromhex("201100d20400ff197118020101000004ae9323904407d79cafa37dc75f252cd2")
    assert unseal(telemetry, ack) == b"" and unseal(control, ack) is None
