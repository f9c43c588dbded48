"""What a car stops drawing by itself, far under its limit, is neither delivered power nor reserve.

Under an order for 10%, which is a limit of 15 A, a car tapers to 7 A. When it wants more again, it must get its 15 A.
In the control it tapers before the order.
"""

import time

from harness import within

from ..case import Stage, Wrong, timed_case, verdict
from .charger import CAR_A, OFFER_W, Charger
from .site import Site


@timed_case
def tapering_car_counts_as_delivered(stage: Stage) -> Wrong | None:
    site = Site(stage, [box := Charger()], OFFER_W)
    if not stage.control:
        site.activate(0.1)
    time.sleep(5)
    box.car_a = 7
    time.sleep(10)
    site.activate(0.1)
    time.sleep(30)
    reserve_w, delivered_w = site.reserve("up"), site.region()["delivered_w"] or 0
    box.car_a = CAR_A
    is_back = stage.control or within(20, lambda: box.amps >= 15)
    evidence = f"a car that can give 690 W shows {delivered_w:.0f} W delivered and {reserve_w} W of reserve"
    return verdict(max(reserve_w, delivered_w) < 800 and is_back, f"{evidence}; it then draws {box.amps} A")
