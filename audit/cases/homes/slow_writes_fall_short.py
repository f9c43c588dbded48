"""Three batteries must be offered, and hold a steady order.

One takes 0.6 s for each write, and one 0.35 s for every request. The third's inverter feeds in more solar power than
its battery is rated for. In the control all are quick, and there is no sun.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .home import Home
from .plant import Plant
from .sunspec import Inverter, modbus


@timed_case
def slow_writes_fall_short(stage: Stage) -> Wrong | None:
    plants = [
        Plant(0, -4000, 4000, 60),
        Plant(0, -4000, 4000, 60),
        Plant(0 if stage.control else -6000, -8000, 4000, 60),
    ]
    writer, talker, hybrid = (Inverter(it, [701, 702, 704, 713], 4000) for it in plants)
    writer.put(704, WSetMod=0, WSetEnaRvrt=1)
    writer.refuse = lambda point, count, written: time.sleep(0.6 if written and not stage.control else 0)
    hybrid.put(702, WMaxRtg=8000)
    home = Home(stage, modbus({1: writer}), modbus({1: talker}, 0 if stage.control else 0.35), modbus({1: hybrid}))
    home.offers("down", sum(4000 - it.own_w for it in plants), 25)
    home.activate(-1)
    time.sleep(7)
    lost_s = Trace(lambda: sum(it.power_w for it in plants), 12).seconds_with(lambda watts: watts != 12_000)
    return verdict(
        lost_s < 1,
        f"they were short for {lost_s:.0f} of 12 s, and draw {[it.power_w for it in plants]} of 4000 W each; "
        f"the reserve down is {home.reserve('down')} W",
    )
