"""Under a full order to discharge, a battery's owner has it charge at full power for 8 s. It must then follow again.

In the control it charges at half power.
"""

import time

from harness import wait_for, within

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def forced_charge_bans_battery(stage: Stage) -> Wrong | None:
    plant = Plant(0, -4000, 4000, 60)
    home = Home(stage, modbus({1: Inverter(plant, [701, 702, 704, 713], 4000)}))
    home.wait_for_reserve("up", 4000)
    home.activate(1)
    wait_for("the order", lambda: plant.power_w == -4000, 20)
    time.sleep(3)
    plant.least_w = 2000 if stage.control else 4000
    time.sleep(8)
    plant.least_w = -4000
    follows = within(30, lambda: plant.power_w == -4000)
    return verdict(follows, f"afterwards it feeds in {-plant.power_w} of 4000 W; log: {home.last_words()}")
