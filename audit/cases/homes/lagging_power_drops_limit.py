"""A steady order must hold a charger steadily.

The charger's power is the mean of the last 2 s, and its current is that of the moment. In the control both are of the
moment. Under a full order, the car must stay at 6 A from 20 s on.
"""

import time
from statistics import mean

from harness import Json, Trace

from ..case import Stage, Wrong, timed_case, verdict
from .charger import OFFER_W, POWER, Charger
from .site import Site


@timed_case
def lagging_power_drops_limit(stage: Stage) -> Wrong | None:
    class Averaging(Charger):
        def values(self) -> list[Json]:
            amps = self.amps if stage.control else mean(self.before(tenth / 10)[1] for tenth in range(20))
            return [it | {"value": f"{690 * amps:.0f}"} if it["measurand"] == POWER else it for it in super().values()]

    site = Site(stage, [box := Averaging()], OFFER_W)
    site.activate(1)
    time.sleep(20)
    over_s = Trace(lambda: box.amps, 60).seconds_with(lambda it: it > 7)
    return verdict(over_s < 3, f"under a steady order for 6 A, the car is over 7 A for {over_s:.0f} s of a minute")
