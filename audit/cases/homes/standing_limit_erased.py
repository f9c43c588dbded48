"""A solar inverter has a feed-in limit of 70%. The agent connects, gets an order to feed in less, and is killed.

The inverter must never feed in more than that limit. The control has no agent on it.
"""

from harness import Trace

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def standing_limit_erased(stage: Stage) -> Wrong | None:
    limited, free = (Inverter(Plant(-5000, -5000, 0), [103, 121, 123], 5000) for _ in range(2))
    limited.put(123, WMaxLimPct=7000, WMaxLim_Ena=1)
    limited.obey("123.WMaxLim_Ena")
    home = Home(stage, modbus({1: free if stage.control else limited}))
    home.wait_for_readings()
    home.activate(-0.5)
    drawn = Trace(lambda: limited.plant.power_w, 10).values
    home.agent.kill()
    drawn += Trace(lambda: limited.plant.power_w, 4).values
    return verdict(min(drawn) >= -3500, f"under a limit of 3500 W, it fed in up to {-min(drawn)} W")
