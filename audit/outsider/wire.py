"""The frames of docs/protocol.md, version 3, written from that page alone."""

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
EDITION, K = 1, 0x9E3779B97F4A7C15
Values = tuple[int, int, int, int, int]  # The last arguments of `reading`.
LENGTH = {ACK: 58, ROUTE: 76, WELCOME: 162, KEY_LIST: 135}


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
    switch: int
    stamp: int
    estimate: int
    anchors: list[tuple[int, int, int]]  # clock, issued, slack
    limits: list[tuple[int, int, int]]  # feeder, low, high
    counts: list[tuple[int, int]]  # roll, up_to
    crc: int
    signed: bool


def le(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little", signed=value < 0)


def number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def fast(t: int) -> int:
    return t + t // 499


def summaries(frame: bytes, plain: bytes) -> list[tuple[int, list[int], int]]:
    """Each with its stretch, the slots that it covers, and its fingerprint."""
    found = []
    for bits, stated in struct.iter_unpack("<II", plain[10:]):
        stretch = number(frame[6:11]) // 25 - 1 + (bits >> 28)
        found += [(stretch, covered_slots(stretch, bits), stated)] if bits % 2**25 else []
    return found


@functools.lru_cache(maxsize=256)
def covered_slots(stretch: int, bits: int) -> list[int]:
    slots = [200 * stretch + slot for slot in range(200) if bits >> slot // 8 & 1]
    return slots[: len(slots) - 7 + (bits >> 25 & 7)]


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
    """`code` is the interval plus four times the edition."""
    return seal(key, bytes([0x10 + code]) + seat + le(ms, 6) + le(boot, 4), plaintext(mhz, state, watts))


def plaintext(mhz: int, state: int, watts: int) -> bytes:
    return le(mhz, 2) + le(state, 1) + le(watts, 3)


def fingerprint(code: int, ms: int, mhz: int, state: int, watts: int) -> int:
    x = (((ms * 4 + code % 4) * K) ^ number(plaintext(mhz, state, watts))) * K % 2**64
    hashed = (x ^ x >> 32) * K % 2**64 >> 32
    return hashed & ~0xFF | 1 if code % 4 else hashed


def batch(key: bytes, seat: bytes, boot: int, counter: int, readings: list[Values]) -> bytes:
    """They have one interval, and follow the first within 65 s."""
    code, first_ms = readings[0][:2]
    plain = le(first_ms, 6) + b"".join(le(it[1] - first_ms, 2) + plaintext(*it[2:]) for it in readings)
    return seal(key, struct.pack("<B5sIIBB", 0xE0 + code % 4, seat, boot, counter, len(readings), 0), plain)


def live_batch(key: bytes, seat: bytes, boot: int, readings: list[Values]) -> bytes:
    """Two to five, which are 200 ms apart and have one edition."""
    code, ms = readings[-1][:2]
    header = bytes([0xF0 + len(readings) - 2 + code]) + seat + le(ms, 6) + le(boot, 4)
    return seal(key, header, b"".join(plaintext(*it[2:]) for it in readings).ljust(30, b"\0"))


def counted(key: bytes, first: int, seat: bytes, boot: int, counter: int, plain: bytes = b"", mark: int = 0) -> bytes:
    """A join (0x30), a headroom report (0xB0), whose `mark` is its edition, or a vote (0xC0), where it is `rests`."""
    return seal(key, struct.pack("<B5sIIBB", first, seat, boot, counter, mark, 0), plain)


def claim(watts: tuple[int, int, int], wh: tuple[int, int], delay_ms: int) -> bytes:
    """The baseline, up and down, and the energy for up and down."""
    return b"".join(le(value, 3) for value in (*watts, *wh)) + le(delay_ms, 2)


def hello(key: bytes, head: tuple[int, int, int, int, int], flags: int, claim: bytes, held_by: int) -> bytes:
    """`head` is the device, its boot count, the counter, the round trip in ms and the number of its key list."""
    return seal(key, struct.pack("<BIIIBH", 0x54, *head), le(flags, 1) + claim + le(held_by, 8))


def acked_slots(frame: bytes, plain: bytes) -> list[int]:
    """Each as 8 * window + slot."""
    first, slots, stride = number(frame[6:11]), number(plain[:4]), 8 if frame[0] & 8 else 1
    return [8 * first + stride * bit for bit in range(slots.bit_length()) if slots >> bit & 1]


def is_signed(public_key: bytes, data: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(data[-64:], data[:-64])
    except InvalidSignature:
        return False
    return True


@functools.lru_cache(maxsize=256)  # Many devices get the same bytes, so a process verifies them once.
def command(signers: frozenset[bytes], data: bytes) -> Command | None:
    if len(data) < 119 or number(data[1:3]) != 3 or len(data) != 119 + 20 * data[50] + 6 * data[51] + 8 * data[52]:
        return None
    signed = any(is_signed(key, data) for key in signers)
    limits_at = 55 + 20 * data[50]
    counts_at = limits_at + 6 * data[51]
    lists = ("<QQI", data[55:limits_at]), ("<Hhh", data[limits_at:counts_at]), ("<II", data[counts_at:-64])
    head = struct.unpack_from("<HHHQQHhhhBBHIBQ3xH", data, 3)
    return Command._make((*head, *(list(struct.iter_unpack(*it)) for it in lists), zlib.crc32(data), signed))


def check_vectors() -> None:
    telemetry, control, seat = bytes(range(16)), bytes(range(16, 32)), le(17, 2) + le(1234, 3)
    ms = 1_800_000_000_048
    assert phase(17, 1234) == 48
    assert reading(telemetry, seat, 3, 4, ms, 49987, 0x4C, -2500).hex().endswith("01b8a72593a0de0e6cb760ec")
    assert counted(control, 0xC0, seat, 3, 2, le(ms // 200, 5) + le(49987, 2)).hex().endswith("76bbce5d23a2fed589")
    assert counted(telemetry, 0x30, seat, 3, 1).hex().endswith("ece1151b4b5bca755ccd9d1f69346229")
    assert (
        counted(telemetry, 0xB0, seat, 3, 3, struct.pack("<hHH", -400, 3000, 4500), 1).hex().endswith("6a9e2edd29cdee")
    )
    assert fingerprint(4, ms, 49987, 0x4C, -2500) == 2771383237
    two = [(4, ms, 49987, 0x4C, -2500), (4, ms + 200, 49987, 0x4C, 700)]
    assert batch(telemetry, seat, 3, 4, two).hex().endswith("13b8713b343a01f4a4381")
    assert live_batch(telemetry, seat, 3, two).hex().endswith("1a0cfada7b89b3c8c6af")
    claimed = claim((-400, 3000, 4500), (6000, 4000), 20)
    assert (
        hello(control, (70000, 3, 3, 10, 2), 4 + 16 + 32 + 128, claimed[:-2] + le(900, 2), 1000 * (ms - 48))
        .hex()
        .endswith("776ab54c5dee254640d5")
    )
    ack = bytes.fromhex(
        "281100d20400ff197118020100000000d1f819cd3408dc8f6bcf7545a113cf0e4ac0713bec159fe99aa23e2139776a70"
        "a4cbb5a8806587635008"
    )
    assert acked_slots(ack, unseal(telemetry, ack) or b"") == [ms // 200 * 8] and unseal(control, ack) is None
    covered = [slots[::8] for _, slots, _ in summaries(ack, unseal(telemetry, ack) or b"")]
    assert covered == [[(ms // 200 - 3) * 8, (ms // 200 - 1) * 8], [ms // 200 * 8]]
