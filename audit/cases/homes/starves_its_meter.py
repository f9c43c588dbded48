"""An inverter takes 450 ms for each answer, and refreshes every second.

It must be offered, and hold a steady order.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@timed_case
def starves_its_meter(stage: Stage) -> Wrong | None:
    plant = Plant(500, -4000, 4000, 60)
    home = Home(
        stage, modbus({1: Inverter(plant, [701, 702, 704, 713], 4000)}, 0.02 if stage.control else 0.45), delay_ms=2000
    )
    home.wait_for_readings()
    if not home.offers("up", 4500):
        return Wrong(f"it is not offered: {home.last_words()}")
    before = len(home.readings(10))
    home.activate(1)
    time.sleep(5)
    lost_s = Trace(lambda: plant.power_w, 45).seconds_with(lambda watts: watts != -4000)
    return verdict(
        lost_s < 1,
        f"it was off its steady order for {lost_s:.0f} of 45 s; readings in 10 s: {before} before the order, "
        f"{len(home.readings(10))} under it",
    )
