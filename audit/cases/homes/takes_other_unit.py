"""Unit 1 is away for 4 s, as in a restart. The agent must not take unit 2, which nobody enrolled, for its device."""

import time

from ..case import Stage, Wrong, case, verdict
from .home import Home
from .plant import Plant
from .sunspec import NO_ANSWER, Inverter, modbus


@case
def takes_other_unit(stage: Stage) -> Wrong | None:
    ours = Inverter(Plant(500, -4000, 4000, 60), [701, 702, 704, 713], 4000)
    other = Inverter(Plant(-2000, -9000, 9000, 80), [701, 702, 704, 713], 9000, serial=2)
    home = Home(stage, modbus({1: ours, 2: other}))
    home.wait_for_reserve("up", 4500)
    back = time.monotonic() + (0 if stage.control else 4)
    ours.refuse = lambda *_: NO_ANSWER if time.monotonic() < back else None
    time.sleep(15)
    home.activate(1)
    time.sleep(5)
    saved = {row["power_w"] for row in home.readings(5)}
    return verdict(
        not other.plant.orders and saved <= {500, -4000},
        f"20 s later unit 1 draws {ours.plant.power_w} W, unit 2 got {len(other.plant.orders)} orders "
        f"and draws {other.plant.power_w} W; saved for unit 1's device: {sorted(saved)}",
    )
