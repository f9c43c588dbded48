"""A stop must end a charger's limit. So one that can't clear a profile must get none.

It answers each ClearChargingProfile with the error NotImplemented. In the control it clears.
"""

from ocpp import exceptions

from harness import Trace, within

from ..case import Stage, Wrong, need, timed_case, verdict
from .charger import OFFER_W, Charger
from .site import Site


@timed_case
def unclearable_charger_is_steered(stage: Stage) -> Wrong | None:
    class Unclearable(Charger):
        def clear(self, id: int) -> bool:
            if not stage.control:
                raise exceptions.NotImplementedError
            return super().clear(id)

    site = Site(stage, [box := Unclearable()])
    site.wait_for_readings()
    offers = site.offers("up", OFFER_W, 60)
    site.activate(1)
    need(within(10, lambda: box.is_limited) or not stage.control, "no limit")
    site.cluster.order("emergency-stop")
    limited_s = Trace(lambda: box.is_limited, 10).seconds_with(bool)
    return verdict(limited_s < 2, f"it has offered reserve: {offers}. After a stop it is limited for {limited_s:.0f} s")
