"""An inverter's dongle allows only reads, and hangs up at each write. It must go on reporting, and offer nothing.

In the control it refuses each write with an exception.
"""

import statistics
import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import ILLEGAL_ADDRESS, Inverter, modbus


@timed_case
def hung_up_write_ends_readings(stage: Stage) -> Wrong | None:
    def refuse(_point: str | None, _count: int, written: list[int]) -> int | None:
        if written and not stage.control:
            raise ConnectionAbortedError
        return ILLEGAL_ADDRESS if written else None

    inverter = Inverter(plant := Plant(0, -4000, 4000, 60), [701, 702, 704, 713], 4000)
    inverter.refuse = refuse
    home = Home(stage, modbus({1: inverter}))
    home.wait_for_reserve("up", 4000)
    home.activate(1)
    time.sleep(15)
    offered_w = round(statistics.mean(Trace(lambda: home.reserve("up"), 8).values))
    home.cluster.order("clear-setpoint", "0")
    time.sleep(5)
    count = len(home.readings(8))
    return verdict(
        offered_w <= 200 and count >= 6,
        f"it offers {offered_w} W, and gives {-plant.power_w}. After the order, {count} of 8 readings are saved",
    )
