"""A power that the same message's current disproves must not be saved, nor throttle the neighbours.

One of three chargers on a feeder of 40 kW gives 65,535 W beside 16 A. In the control it gives its true 11,040 W.
"""

import time

from harness import Json, within

from ..case import Stage, Wrong, case, verdict
from .charger import FULL_W, OFFER_W, POWER, Charger
from .site import Site


@case
def impossible_power_is_saved(stage: Stage) -> Wrong | None:
    class Wild(Charger):
        is_wild = False

        def values(self) -> list[Json]:
            return [
                it | {"value": "65535"} if it["measurand"] == POWER and self.is_wild else it for it in super().values()
            ]

    site = Site(stage, [odd := Wild("odd"), Charger("a"), Charger("b")], 3 * OFFER_W)
    site.limit_feeder(40_000)
    odd.is_wild = not stage.control
    time.sleep(10)
    saved_w, are_free = site.saved_w(), within(20, lambda: site.drawn_w() == 3 * FULL_W)
    evidence = f"a car draws {odd.power_w:.0f} W; saved: {saved_w}; all three draw {site.drawn_w():.0f} W"
    return verdict(set(saved_w) <= {FULL_W} and are_free, evidence)
