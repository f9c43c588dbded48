"""A charger that has said that its car has gone must not be saved as drawing 11 kW, or be offered as reserve.

Asked for values, it repeats its last sample under a new date. In the control it gives 0.
"""

import time

from harness import Json

from ..case import Stage, Wrong, case, verdict
from .charger import OFFER_W, Charger
from .site import Site


@case
def empty_charger_keeps_drawing(stage: Stage) -> Wrong | None:
    class Repeating(Charger):
        def values(self) -> list[Json]:
            if self.has_car or stage.control:
                self.last = super().values()
            return self.last

    site = Site(stage, [box := Repeating()], OFFER_W)
    box.has_car = False
    time.sleep(15)
    saved_w, offers_none = site.saved_w(), site.offers("up", 0, 20)
    evidence = f"without a car, the cluster saves {saved_w} W, and has a reserve of {site.reserve('up')} W"
    return verdict(not any(saved_w) and offers_none, evidence)
