"""An inverter answers every write with "busy". The agent must stop offering what it can't order.

In the control the inverter refuses every write as illegal.
"""

import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import BUSY, ILLEGAL_ADDRESS, Inverter, modbus


@case
def busy_writes_keep_reserve(stage: Stage) -> Wrong | None:
    inverter = Inverter(plant := Plant(0, -4000, 4000, 60), [701, 702, 704, 713], 4000)
    refusal = ILLEGAL_ADDRESS if stage.control else BUSY
    inverter.refuse = lambda point, count, written: refusal if written else None
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_readings()
    home.activate(1)
    time.sleep(35)
    offered_w = home.reserve("up")
    return verdict(
        offered_w == 0,
        f"after 35 s it gives {-plant.power_w} W, and offers {offered_w}. The log: {home.last_words()}",
    )
