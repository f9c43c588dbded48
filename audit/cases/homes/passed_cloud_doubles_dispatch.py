"""Once a cloud has passed, solar inverters must give the dispatch that they gave before it.

Four inverters of 4 kW get a dispatch of -6.4 kW. A cloud halves the sun for 12 s. In the control no cloud comes.
"""

import statistics
import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import dispatch
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus

ASKED_W, SUNNY_W = 6400, 16_000


@timed_case
def passed_cloud_doubles_dispatch(stage: Stage) -> Wrong | None:
    roofs = [Plant(-4000, -4000, 0) for _ in range(4)]
    home = Home(stage, *(modbus({1: Inverter(it, [103, 121, 123], 4000)}) for it in roofs))
    home.wait_for_reserve("down", SUNNY_W)
    dispatch(home.cluster, -ASKED_W)
    for wait_s, sun_w in (5, 4000 if stage.control else 2000), (12, 4000):
        time.sleep(wait_s)
        for roof in roofs:
            roof.least_w = -sun_w
    time.sleep(20)
    given_w = statistics.median(Trace(lambda: SUNNY_W + sum(it.power_w for it in roofs), 3).values)
    shown = f"the region shows {home.region()['delivered_w']} W delivered and {home.reserve('down')} W of reserve"
    evidence = f"20 s after the cloud, a dispatch of {ASKED_W} W gets {given_w:.0f} W; {shown}"
    return verdict(abs(given_w - ASKED_W) <= 0.1 * ASKED_W, evidence)
