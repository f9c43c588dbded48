"""A battery's inverter is switched off, and says so in model 701. It must leave the reserve."""

import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def offers_idle_inverter(stage: Stage) -> Wrong | None:
    plant = Plant(0, -4000, 4000, 60)
    inverter = Inverter(plant, [701, 702, 704, 713], 4000)
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("up", 4000)
    if not stage.control:
        plant.least_w = plant.most_w = 0
        inverter.put(701, St=0, InvSt=0, ConnSt=0)
    home.offers("up", 0, 25)
    offered_w = home.reserve("up")
    home.activate(1)
    time.sleep(3)
    following = {row["following"] for row in home.readings(3)}
    return verdict(
        abs(offered_w + plant.power_w) <= 100,
        f"the reserve up was {offered_w} W, and full activation gave {-plant.power_w} W; its readings say following: "
        f"{following}",
    )
