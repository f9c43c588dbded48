"""The grid operator limits a battery's inverter to a quarter of its rating. The reserve must be what it then gives.

One inverter has the limit in model 704, and the other in model 123. The control has no limits.
"""

import time

from harness import soon

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def reserve_ignores_feed_in_limit(stage: Stage) -> Wrong | None:
    plants = [Plant(0, -4000 if stage.control else -1000, 4000, 60) for _ in range(2)]
    new, old = Inverter(plants[0], [701, 702, 704, 713], 4000), Inverter(plants[1], [103, 121, 123, 124], 4000)
    if not stage.control:
        new.put(704, WMaxLimPctEna=1, WMaxLimPct=25, WMaxLimPct_SF=0)
        old.put(123, WMaxLim_Ena=1, WMaxLimPct=2500)
    home = Home(stage, modbus({1: new}), modbus({1: old}))
    home.wait_for_readings()
    time.sleep(15)
    most_w = -sum(it.least_w for it in plants)
    soon(lambda: home.reserve("up") > most_w - 200)
    offered_w = home.reserve("up")
    home.activate(1)
    time.sleep(5)
    soon(lambda: all(it.power_w == it.least_w for it in plants))
    given_w = -sum(it.power_w for it in plants)
    return verdict(
        abs(offered_w - given_w) <= 200,
        f"the reserve up was {offered_w} W, the setpoints were {[it.held_w for it in plants]}, and it gave {given_w} W",
    )
