"""A battery rests in standby. A setpoint wakes it, and it says STARTING for 2 s. It must then give what was offered.

In the control it takes as long, but says STANDBY meanwhile.
"""

import time

from harness import within

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus

STARTING, RUNNING, STANDBY = 2, 3, 7


class Resting(Plant):
    """It runs only while it has a setpoint."""

    woken = 0.0

    def order(self, watts: float | None, timer_s: float = 0) -> None:
        if self.held_w is None:
            self.woken = time.monotonic()
        super().order(watts, timer_s)

    @property
    def state(self) -> int:
        return STANDBY if self.held_w is None else STARTING if time.monotonic() < self.woken + 2 else RUNNING

    @property
    def power_w(self) -> int:
        return super().power_w if self.state == RUNNING else 0


@case
def waking_battery_released(stage: Stage) -> Wrong | None:
    plant = Resting(0, -4000, 4000, 60)

    class Waking(Inverter):
        def measure(self, count: int) -> None:
            with self.lock:
                self.put(701, InvSt=STANDBY if stage.control and plant.state == STARTING else plant.state)
                super().measure(count)

    home = Home(stage, modbus({1: Waking(plant, [701, 702, 704, 713], 4000)}), delay_ms=3000)
    home.wait_for_reserve("up", 4000)
    home.activate(1)
    follows = within(30, lambda: plant.power_w == -4000)
    releases = sum(watts is None for _, watts in plant.orders)
    return verdict(follows, f"offered with 4000 W, it gave nothing in 30 s, and was released {releases} times")
