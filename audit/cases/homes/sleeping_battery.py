"""The agent starts while two batteries sleep: one shows no charge, the other a WChaMax of 0.

Awake, both must be offered.
"""

import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def sleeping_battery(stage: Stage) -> Wrong | None:
    first = Inverter(Plant(0, -4000, 4000, 60 if stage.control else None), [103, 121, 123, 124], 4000)
    second = Inverter(Plant(0, -4000, 4000, 60), [103, 121, 123, 124], 4000)
    second.put(124, WChaMax=4000 if stage.control else 0)
    home = Home(stage, modbus({1: first}), modbus({1: second}))
    time.sleep(8)
    first.plant.percent = 60
    second.put(124, WChaMax=4000)
    is_offered = home.offers("up", 8000, 80)
    classes = [home.classes(it) for it in (0, 1)]
    return verdict(
        is_offered and classes == [["battery"]] * 2,
        f"the reserve up is {home.reserve('up')} of 8000 W; their readings have the classes {classes}",
    )
