"""A battery's owner lets it charge only to 80%, as model 802 says, and it is there. It must not offer to charge.

In the control it is at 60%.
"""

import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def charge_ceiling_ignored(stage: Stage) -> Wrong | None:
    plant = Plant(0, -4000, 4000, 60) if stage.control else Plant(0, -4000, 0, 80)
    inverter = Inverter(plant, [701, 702, 704, 802], 4000)
    inverter.put(802, SoCMax=800, SocRsvMax=800)
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("up", 4000)
    home.activate(-1)
    time.sleep(15)
    offered_w = home.reserve("down")
    return verdict(
        abs(offered_w - plant.power_w) <= 200,
        f"after 15 s of full activation the reserve down is {offered_w} W, and it gives {plant.power_w}",
    )
