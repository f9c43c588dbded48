"""What a device truly draws under its commands, by "Commands" and "Your own check" in docs/protocol.md."""

import math

from . import wire
from .world import MS, SECOND

BASELINE_W, HEADROOM_W = 2000, 3000
CHARGER = 2


def within(value: int, low: int = -1000, high: int = 1000) -> int:
    return min(max(value, low), high)


class Appliance:
    def __init__(self, kind: int, slow: bool) -> None:
        self.kind, self.lag = kind, 2 * SECOND if slow else 50 * MS
        self.command: wire.Command | None = None
        self.feeder = self.hold_until = self.at = self.sample_mhz = 0
        self.overruling, self.watts = False, float(BASELINE_W)

    def stand_down(self, t: int) -> None:
        self.run_until(t)
        self.command, self.overruling = None, False

    def contradicts(self, c: wire.Command) -> bool:
        return c.response > 0 and self.sample_mhz > c.mhz + 50 or c.response < 0 and self.sample_mhz < c.mhz - 50

    def in_force(self, t: int) -> wire.Command | None:
        c = self.command
        return c if c and t < self.hold_until and c.classes >> self.kind & 1 else None

    def order(self, t: int) -> tuple[int, int]:
        """The response that it takes, and its whole order, in thousandths."""
        if not (c := self.in_force(t)):
            return 0, 0
        response, boost = (0, 0) if self.overruling else (c.response, c.boost)
        order = within(response + c.offset) + boost
        for feeder, low, high in c.limits:
            if feeder == self.feeder:
                order = within(order, low, high)
        return response, within(order)

    def run_until(self, t: int) -> None:
        aim = BASELINE_W - self.order(self.at)[1] * HEADROOM_W / 1000
        self.watts, self.at = aim + (self.watts - aim) * math.exp(-max(0, t - self.at) / self.lag), t

    def obey(self, t: int, c: wire.Command, feeder: int, hold_until: int) -> None:
        self.run_until(t)
        self.command, self.feeder, self.hold_until = c, feeder, hold_until
        self.overruling = self.overruling and self.contradicts(c)

    def meter(self, t: int, mhz: int) -> None:
        self.run_until(t)
        self.sample_mhz = mhz
        self.overruling = bool(self.command and self.contradicts(self.command))

    def state(self, t: int) -> int:
        """Half charged, and following or overruling."""
        return self.kind | 8 << 3 | (0 if not self.in_force(t) else 132 if self.overruling else 4)
