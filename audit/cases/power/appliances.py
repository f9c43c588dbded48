"""Appliances that are weak, that wait or that have slow meters, and a region to run them in."""

import random
import statistics
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any
from unittest.mock import patch

import device as firmware
from device import Address, Device, Seat
from harness import Appliance, Deployment, Fleet, Trace

from ..case import Stage

CHARGER, SOLAR = 2, 3


def inverter(output_w: int) -> Appliance:
    """It can only be curtailed."""
    return Appliance(-output_w, 0, output_w, SOLAR)


class Weak(Appliance):
    """It gives these shares of what it claims, up and down."""

    def __init__(self, *figures: int, up: float = 1, down: float = 1) -> None:
        super().__init__(*figures)
        self.gains = up, down

    def follow(self, order: int) -> None:
        self.true_w = self.baseline_w - self.gains[order < 0] * (self.baseline_w - self.wanted_w(order))


class Waiting(Appliance):
    """It acts on an order only after `wait_s`, and its hellos say so."""

    def __init__(self, *figures: int, wait_s: float) -> None:
        super().__init__(*figures)
        self.wait_s, self.delay_ms, self.order = wait_s, round(1000 * wait_s), 0
        self.coming: deque[tuple[float, int]] = deque()

    def follow(self, order: int) -> None:
        self.coming.append((time.monotonic() + self.wait_s, order))
        while self.coming and self.coming[0][0] < time.monotonic():
            self.order = self.coming.popleft()[1]
        self.true_w = self.wanted_w(self.order)


class SlowlyMetered(Appliance):
    """It acts at once, and its meter has a new value only every `gap_s`."""

    def __init__(self, *figures: int, gap_s: float) -> None:
        super().__init__(*figures)
        self.gap_s, self.due = gap_s, time.monotonic() + random.uniform(0, gap_s)
        self.value_w: int | None = None
        self.is_new = True

    def poll(self) -> None:
        self.is_new = time.monotonic() >= self.due or self.value_w is None
        while self.due <= time.monotonic():
            self.due += self.gap_s

    def power_w(self, order: int) -> int:
        """Between two values it is the last one, marked as carried."""
        if self.is_new or self.value_w is None:
            self.value_w = super().power_w(order)
        return self.value_w ^ (not self.is_new) << 22


class Firmware(Device):
    """examples/device.py, with the rules of docs/protocol.md for a stated wait, slow meters and carried readings."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.slow_meter = self.battery if isinstance(self.battery, SlowlyMetered) else None
        self.meter = 0 if self.slow_meter is None else 1 if self.slow_meter.gap_s <= 1.2 else 2
        wait_s = self.battery.wait_s if isinstance(self.battery, Waiting) else 0
        self.wait = sum(wait_s > longest_s for longest_s in (0.1, 0.6, 1.2))

    def status(self, now: int) -> bytes:
        plain = bytearray(super().status(now))
        plain[0] |= self.wait << 6
        plain[17] |= self.meter << 6
        return bytes(plain)

    def greeting_periods(self, now: int) -> tuple[int, int | None]:
        period, early = super().greeting_periods(now)
        has_news = self.meter and not self.turned_away_by and self.told_unheard != self.is_unheard()
        return (8, 2) if has_news and period > 8 else (period, early)

    def is_carried(self) -> bool:
        return self.slow_meter is not None and not self.slow_meter.is_new

    def sample(self, now: int, seat: Seat) -> None:
        if self.slow_meter:
            self.rank, self.batches = 255, False  # It neither votes nor batches.
            self.slow_meter.poll()
        super().sample(now, seat)

    def check(self, now: int) -> None:
        if self.is_carried():
            self.checked = now
        else:
            super().check(now)

    def take_reading(self, now: int, seat: Seat) -> None:
        self.frequency_mhz ^= self.is_carried() << 15
        super().take_reading(now, seat)
        self.frequency_mhz ^= self.is_carried() << 15

    def tell_headroom(self, now: int, seat: Seat) -> None:
        send, key = self.send, self.telemetry_key

        def with_meter(frame: bytes, address: Address) -> None:
            header = frame[:15] + bytes([frame[15] | self.meter])
            send(firmware.seal(key, header, bytes(firmware.CIPHER.decrypt(key, frame[:16], frame[16:]))), address)

        with patch.object(self, "send", with_meter):
            super().tell_headroom(now, seat)


def running(stage: Stage, sizes: list[int], appliances: Sequence[Appliance]) -> tuple[Deployment, Fleet]:
    """Batteries of 3 kW fill the seats that are left. No feeder has a limit that matters."""
    batteries = [Appliance() for _ in range(sum(sizes) - len(appliances))]
    with patch("harness.fleet.Device", Firmware):
        cluster, fleet = stage.started(sizes, appliances=[*appliances, *batteries])
    cluster.order("default-limit", "--w-per-device", "500000")
    time.sleep(4)
    return cluster, fleet


def mark(cluster: Deployment) -> str | None:
    """That of feeder 0."""
    return next((it["mark"] for it in cluster.get("/v1/regions/0")["marked_loads"] if it["feeder"] == 0), None)


def usual(probe: Callable[[], float], seconds: float = 2) -> float:
    return statistics.median(Trace(probe, seconds).values)
