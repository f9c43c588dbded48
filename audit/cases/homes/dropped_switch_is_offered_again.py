"""An inverter has dropped a setpoint. It must offer nothing until it keeps one, and then its whole power again.

In the control its switch works from the start.
"""

import time

from harness import soon

from ..case import Stage, Wrong, long_case, need, verdict
from .dropped_switch_keeps_reserve import Locked
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@long_case
def dropped_switch_is_offered_again(stage: Stage) -> Wrong | None:
    plant = Plant(0, -4000, 4000, 60)
    inverter = (Inverter if stage.control else Locked)(plant, [701, 702, 704, 713], 4000)
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("up", 4000)
    home.activate(1)
    time.sleep(8)
    need(stage.control or "does not keep its switch" in home.log(), "the agent has not noticed")
    home.activate(0)
    time.sleep(68)
    if not stage.control and (offered_w := home.reserve("up")) > 200:
        return Wrong(f"its switch still doesn't work, and it offers {offered_w} W")
    inverter.__class__ = Inverter
    home.activate(1)
    time.sleep(12)
    gives_all = soon(lambda: plant.power_w < -3800)
    return verdict(gives_all, f"once it works, it gives {-plant.power_w} W. The log: {home.last_words()}")
