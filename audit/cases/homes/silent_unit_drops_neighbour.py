"""A solar inverter goes to sleep and answers nothing. The battery at the same address must keep to its order."""

import time

from harness import wait_for

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@timed_case
def silent_unit_drops_neighbour(stage: Stage) -> Wrong | None:
    plant = Plant(500, -4000, 4000, 60, refresh_s=2)
    solar = Inverter(Plant(0, 0, 0), [103, 121, 123], 5000, serial=2)
    address = modbus({1: Inverter(plant, [701, 702, 704, 713], 4000), 2: solar}, delay_s=0.03)
    home = Home(stage, *(f"{address}sunspec.unit = {unit}" for unit in (1, 2)), delay_ms=2500)
    home.wait_for_reserve("up", 4500)
    home.activate(1)
    wait_for("the order", lambda: plant.power_w == -4000, 20)
    if not stage.control:
        solar.refuse = lambda *_request: time.sleep(1000)
    idle = []
    for second in range(60):
        time.sleep(1)
        idle += [second] * (plant.power_w != -4000)
    return verdict(not idle, f"the battery was off its order in {len(idle)} of 60 s: {idle}")
