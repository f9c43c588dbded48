"""Solar inverters that offer their power must give their part of a dispatch, also once a cloud has come.

Four inverters of 4 kW get a dispatch of -1.6 kW. Then a cloud halves the sun, so they must feed in 6.4 kW, not 8.
In the control the cloud comes before the dispatch.
"""

import statistics
import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import dispatch
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus

ASKED_W, CLOUDY_W = 1600, 8000


@timed_case
def cloud_ends_dispatch(stage: Stage) -> Wrong | None:
    roofs = [Plant(-4000, -2000 if stage.control else -4000, 0) for _ in range(4)]
    home = Home(stage, *(modbus({1: Inverter(it, [103, 121, 123], 4000)}) for it in roofs))
    home.wait_for_reserve("down", CLOUDY_W if stage.control else 2 * CLOUDY_W)
    dispatch(home.cluster, -ASKED_W)
    time.sleep(5)
    for roof in roofs:
        roof.least_w = -2000
    time.sleep(25)
    given_w = statistics.median(Trace(lambda: CLOUDY_W + sum(it.power_w for it in roofs), 3).values)
    shown = f"the region shows {home.region()['delivered_w']} W delivered and {home.reserve('down')} W of reserve"
    evidence = f"a dispatch of {ASKED_W} W gets {given_w:.0f} W, by caps of {roofs[0].held_w} W; {shown}"
    return verdict(abs(given_w - ASKED_W) <= 0.1 * ASKED_W, evidence)
