"""A charger has no car, and draws nothing. The reserve must not count on it to draw 11 kW."""

import time

from ..case import Stage, Wrong, case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant


@case
def idle_charger(stage: Stage) -> Wrong | None:
    plant = Plant(4200, 0, 11_000)
    link = Broker(stage.folder).add("c", "charger", plant)
    if not stage.control:
        plant.most_w = 0
    home = Home(stage, link)
    home.wait_for_readings()
    time.sleep(20)
    offered_w, before_w = home.reserve("down"), plant.power_w
    home.activate(-1)
    time.sleep(20)
    given_w = plant.power_w - before_w
    return verdict(
        abs(offered_w - given_w) <= 200,
        f"the reserve down was {offered_w} W, and full activation gave {given_w} W; "
        f"after 20 s of that it is {home.reserve('down')} W",
    )
