"""While the agent caps a solar inverter, the grid operator's box writes a lasting limit of the same 0%.

That limit must outlive the agent's order. In the control the box writes it after the order has ended.
"""

import time

from harness import Trace, wait_for

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def limit_set_during_order_erased(stage: Stage) -> Wrong | None:
    inverter = Inverter(Plant(-5000, -5000, 0), [103, 121, 123], 5000)
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("down", 5000)
    home.activate(-1)
    wait_for("the cap", lambda: inverter.plant.power_w == 0)
    if stage.control:
        home.activate(0)
    time.sleep(2.5)
    with inverter.lock:
        inverter.put(123, WMaxLimPct=0, WMaxLimPct_RvrtTms=0, WMaxLim_Ena=1)
        inverter.obey("123.WMaxLim_Ena")
    time.sleep(3)
    home.activate(0)
    drawn = Trace(lambda: inverter.plant.power_w, 5).values
    return verdict(min(drawn) == 0, f"under a limit of 0 W, it fed in up to {-min(drawn)} W")
