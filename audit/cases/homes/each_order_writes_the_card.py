"""The frequency leaves the deadband four times. The agent must not write its memory card for each.

In the control it leaves once.
"""

import time

from harness import Trace, wait_for

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@case
def each_order_writes_the_card(stage: Stage) -> Wrong | None:
    home = Home(stage, modbus({1: Inverter(plant := Plant(0, -4000, 4000, 60), [103, 124], 4000)}))
    home.wait_for_reserve("up", 4000)
    (record,) = stage.folder.glob("*.inverter")
    versions = {record.stat().st_mtime}
    for _ in range(1 if stage.control else 4):
        home.fleet.set_hz(49.96)
        wait_for("the setpoint", lambda: plant.held_w, 10)
        time.sleep(1)
        home.fleet.set_hz(50)
        versions |= set(Trace(lambda: record.stat().st_mtime, 4).values)
    return verdict(len(versions) <= 4, f"the record was written {len(versions) - 1} times")
