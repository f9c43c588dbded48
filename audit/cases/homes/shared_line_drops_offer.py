"""Four batteries share an address that takes several connections, and answers in 80 ms. They must follow an order.

In the control each has an address of its own.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@timed_case
def shared_line_drops_offer(stage: Stage) -> Wrong | None:
    units = {it: Inverter(Plant(0, -4000, 4000, 60), [701, 702, 704, 713], 4000, serial=it) for it in range(1, 5)}
    shared = modbus(units, delay_s=0.08)
    links = (f"{modbus(units, delay_s=0.08) if stage.control else shared}sunspec.unit = {it}" for it in units)
    home = Home(stage, *links)
    home.offers("up", 16_000, 25)
    offered_w = home.reserve("up")
    home.activate(1)
    time.sleep(5)
    given = Trace(lambda: -sum(it.plant.power_w for it in units.values()), 20)
    short_s = given.seconds_with(lambda watts: watts < 16_000)
    return verdict(
        short_s < 3,
        f"of 16000 W they offered {offered_w}, and gave less for {short_s:.0f} of 20 s; log: {home.last_words()}",
    )
