"""A battery warms up, and its WChaMax rises from 2000 to 6000 W. It must give what the cluster asks of it."""

import time

from harness import soon

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def keeps_old_rating(stage: Stage) -> Wrong | None:
    first_w, plant = 6000 if stage.control else 2000, Plant(0, -6000, 6000, 60)
    inverter = Inverter(plant, [103, 124], first_w)
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("down", first_w)
    inverter.put(124, WChaMax=6000)
    home.offers("down", 6000, 30)
    home.activate(-0.5)
    time.sleep(8)
    is_right = soon(lambda: (asked_w := home.reserve("down") // 2) and abs(plant.power_w - asked_w) <= 150)
    return verdict(is_right, f"half of the reserve is {home.reserve('down') // 2} W, and it draws {plant.power_w} W")
