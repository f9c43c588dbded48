"""Feeder 0 has 20 sound meters. Feeder 1 has 48 sound ones of 4.8 s. Seven more there report every 25 ms.

Those show 49.5 Hz. Three in four of the meters with a new reading agree, so the region's median must be
50 Hz. In the control the seven report every 200 ms.
"""

import struct
import time

from device import READING, Device, Seat, seal
from harness import Appliance

from ..case import Stage, Wrong, need, timed_case, verdict
from .broker import Broker
from .home import Home

FAST, EVERY_25_MS = range(100, 107), 3


class Fast(Device):
    """It fills the eight slots of the window that has just ended."""

    def take_reading(self, now: int, seat: Seat) -> None:
        self.acked = now
        for slot in range(8):
            time_ms = (self.window - 1) * 200 + 25 * slot + seat.phase_ms() % 25
            header = struct.pack(
                "<B5s6sI", READING + EVERY_25_MS, bytes(seat), time_ms.to_bytes(6, "little"), self.boot_count
            )
            self.send(seal(self.telemetry_key, header, struct.pack("<H4x", self.frequency_mhz)), self.gateways[0])

    def retry(self, now: int, seat: Seat) -> None:
        """Its link loses nothing."""


@timed_case
def fast_meters_take_carried_weight(stage: Stage) -> Wrong | None:
    broker = Broker(stage.folder)
    home = Home(stage, *(broker.add_meter(number, 24) for number in range(48)))
    home.cluster.enrol(list(FAST), 1, 0)
    home.fleet.appliances |= {id: Appliance(0, 0, 0) for id in FAST}
    home.fleet.set_hz(49.5, FAST)
    with home.fleet.lock:
        home.fleet.switch_on(FAST)
        for id in () if stage.control else FAST:
            home.fleet.devices[id].__class__ = Fast
    time.sleep(26)
    windows = [it for it in home.cluster.get("/v1/regions/windows?from=-6s&to=-1s")["windows"] if not it["partial"]]
    need(len(windows) > 12, "most windows are partial")
    need(stage.control or windows[0]["revision"] > 110, "the seven are not fast")
    wrong = [it for it in windows if it["median_hz"] < 49.9]
    unmarked = sum(not it.get("median_partial") for it in wrong)
    return verdict(
        not wrong, f"{len(wrong)} of {len(windows)} medians are under 49.9 Hz, and {unmarked} of those have no mark"
    )
