"""Model 702 has ratings of 5000 W, and settings of 1500 W in and 2000 W out.

The reserve must be what the battery gives.
"""

import time
from functools import partial

from harness import wait_for

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


def power_in_direction(plant: Plant, sign: int) -> int:
    """0 while the battery rests, or goes the other way."""
    return max(0, sign * plant.power_w)


@case
def ignores_power_settings(stage: Stage) -> Wrong | None:
    plant = Plant(0, -5000, 5000, 60) if stage.control else Plant(0, -2000, 1500, 60)
    inverter = Inverter(plant, [701, 702, 704, 713], 5000)
    inverter.put(702, WMax=5000, WChaRteMax=plant.most_w, WDisChaRteMax=-plant.least_w)
    home = Home(stage, modbus({1: inverter}))
    wait_for("a reserve", lambda: home.reserve("up"), 40)
    time.sleep(5)
    offered, given = [wait_for("a reserve", partial(home.reserve, way)) for way in ("up", "down")], []
    for share in (1, -1):
        home.activate(share)
        time.sleep(3)
        given.append(wait_for("the order", partial(power_in_direction, plant, -share), 15))
    is_right = all(abs(a - b) <= 100 for a, b in zip(offered, given, strict=False))
    return verdict(is_right, f"the reserve up and down was {offered} W, and full activation gave {given} W")
