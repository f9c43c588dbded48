"""A small order must take only a small part of a car's power.

A car is plugged in during an order for 10% of the reserve, and ramps to 16 A by 1 A a second. In the control the order
is given once it has got there. Either way it should settle at 15 A.
"""

import time
from statistics import mean

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .charger import OFFER_W, Charger
from .site import Site


@timed_case
def arriving_car_is_pinned(stage: Stage) -> Wrong | None:
    site = Site(stage, [box := Charger("late", has_car=False, up_a_s=1), Charger("early")], OFFER_W)
    if not stage.control:
        site.activate(0.1)
    time.sleep(3)
    box.has_car = True
    time.sleep(30)
    site.activate(0.1)
    time.sleep(30)
    amps = mean(Trace(lambda: box.amps, 10).values)
    return verdict(14 < amps < 15.5, f"a minute after it came, under an order for 10%, the car draws {amps:.1f} A")
