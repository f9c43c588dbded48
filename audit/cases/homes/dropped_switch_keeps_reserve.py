"""An inverter confirms every write, but its switch `WSetEna` stays off. The agent must stop offering its power.

In the control the switch works.
"""

import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


class Locked(Inverter):
    def obey(self, switch: str) -> None:
        self.put(704, WSetEna=0)


@case
def dropped_switch_keeps_reserve(stage: Stage) -> Wrong | None:
    plant, kind = Plant(0, -4000, 4000, 60), Inverter if stage.control else Locked
    home = Home(stage, modbus({1: kind(plant, [701, 702, 704, 713], 4000)}))
    home.wait_for_reserve("up", 4000)
    home.activate(1)
    time.sleep(20)
    offered_w, given_w = home.reserve("up"), -plant.power_w
    return verdict(
        abs(offered_w - given_w) <= 200,
        f"after 20 s it gives {given_w} W, and offers {offered_w}. The log: {home.last_words()}",
    )
