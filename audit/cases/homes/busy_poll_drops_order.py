"""An inverter takes 0.1 s for a request. During an order it answers one poll of its meter with "busy".

It must go on giving the order. In the control it answers every poll.
"""

import time

from harness import Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import BUSY, Inverter, modbus


@timed_case
def busy_poll_drops_order(stage: Stage) -> Wrong | None:
    inverter = Inverter(plant := Plant(0, -4000, 4000, 60), [701, 702, 704, 713], 4000)
    home = Home(stage, modbus({1: inverter}, delay_s=0.1), delay_ms=2000)
    home.wait_for_reserve("up", 4000)
    home.activate(0.5)
    wait_for("the setpoint", lambda: plant.power_w == -2000, 20)
    time.sleep(2)
    refusals = iter([] if stage.control else [BUSY])
    inverter.refuse = lambda point, count, written: next(refusals, None) if point == "701.ACType" else None
    lacking_s = Trace(lambda: plant.power_w, 20).seconds_with(lambda watts: watts > -1800)
    print(home.log())
    return verdict(lacking_s < 0.5, f"it did not give its order for {lacking_s:.1f} s")
