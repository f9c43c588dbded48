"""Two solar inverters have no battery, but list an empty storage model. Both must report as solar, and take a cap."""

import time

from harness import soon

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def takes_solar_for_battery(stage: Stage) -> Wrong | None:
    zero = Inverter(Plant(-3000, -3000, 0, percent=0), [103, 121, 123] + [124] * (not stage.control), 5000)
    zero.put(124, WChaMax=0, ChaSt=1)
    blank = Inverter(Plant(-2000, -2000, 0), [701, 702, 704] + [713] * (not stage.control), 5000)
    blank.put(702, WChaRteMaxRtg=0xFFFF, WDisChaRteMaxRtg=0xFFFF)
    blank.put(713, WHRtg=0xFFFF)
    home = Home(stage, modbus({1: zero}), modbus({1: blank}))
    home.offers("down", 5000, 25)
    home.activate(-1)
    time.sleep(3)
    classes = [home.classes(it) for it in (0, 1)]
    soon(lambda: zero.plant.power_w == blank.plant.power_w == 0)
    powers = [zero.plant.power_w, blank.plant.power_w]
    return verdict(
        classes == [["solar"]] * 2 and powers == [0, 0],
        f"with models 124 and 713 their readings have the classes {classes}; told to stop feeding in, "
        f"they draw {powers} W",
    )
