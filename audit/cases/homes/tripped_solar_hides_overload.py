"""A feeder whose measured load is far over its limit must get relief.

Three cars of 11 kW and three solar inverters of 4 kW share a feeder of 25 kW. The inverters trip, and show 0 W at 0 Hz.
In the control they show 0 W at 50 Hz.
"""

import time

from harness import within

from ..case import Stage, Wrong, case, verdict
from .charger import OFFER_W, Charger
from .plant import Plant
from .site import Site
from .sunspec import Inverter, modbus

LIMIT_W = 25_000


@case
def tripped_solar_hides_overload(stage: Stage) -> Wrong | None:
    roofs = [Plant(-4000, -4000, 0) for _ in range(3)]
    links = [modbus({1: Inverter(it, [103, 121, 123], 4000)}) for it in roofs]
    site = Site(stage, [Charger(f"box{number}") for number in range(3)], 3 * OFFER_W, links)
    site.limit_feeder(LIMIT_W)
    time.sleep(5)
    for roof in roofs:
        roof.least_w, roof.hz = 0, 50 if stage.control else 0
    time.sleep(20)
    is_relieved = within(40, lambda: site.drawn_w() <= LIMIT_W)
    return verdict(is_relieved, f"after the trip, the feeder has {site.drawn_w():.0f} W of {LIMIT_W}")
