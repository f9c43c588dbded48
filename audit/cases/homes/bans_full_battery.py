"""A battery reaches its owner's limit of 90% under an order to charge. It must still discharge afterwards."""

import time

from harness import wait_for, within

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def bans_full_battery(stage: Stage) -> Wrong | None:
    plant = Plant(2500, -4000, 4000, 89)
    home = Home(stage, modbus({1: Inverter(plant, [701, 702, 704, 713], 4000)}))
    home.wait_for_reserve("down", 1500)
    home.activate(-1)
    wait_for("full charging", lambda: plant.power_w == 4000, 20)
    time.sleep(5)
    if not stage.control:
        plant.percent, plant.most_w = 90, 0
    time.sleep(8)
    home.activate(0)
    time.sleep(8)
    home.activate(1)
    is_right = within(75, lambda: plant.power_w == -4000)
    return verdict(
        is_right,
        f"told to feed in 4000 W at {plant.percent}%, it feeds in {-plant.power_w} W; log: {home.last_words()}",
    )
