"""A feeder that is within its limit must not have its cars throttled for cars that have left.

Four cars of 11 kW charge on a feeder of 30 kW, and two leave. Their chargers then give only their energy counter, as
many do outside a transaction. In the control they go on giving a power of 0 W.
"""

import time

from harness import Json, within

from ..case import Stage, Wrong, case, need, verdict
from .charger import ENERGY, FULL_W, OFFER_W, Charger
from .site import Site


@case
def gone_car_curtails_neighbours(stage: Stage) -> Wrong | None:
    class Terse(Charger):
        def values(self) -> list[Json]:
            return [it for it in super().values() if self.has_car or stage.control or it["measurand"] == ENERGY]

    site = Site(stage, [Terse(f"box{number}") for number in range(4)], 4 * OFFER_W)
    site.limit_feeder(30_000)
    need(within(30, lambda: site.drawn_w() < 30_000), "the feeder is not relieved")
    for box in site.boxes[2:]:
        box.has_car = False
    time.sleep(20)
    are_free = within(60, lambda: site.drawn_w() == 2 * FULL_W and not site.region()["marked_loads"])
    return verdict(are_free, f"the other two draw {site.drawn_w():.0f} W; marks: {site.region()['marked_loads']}")
