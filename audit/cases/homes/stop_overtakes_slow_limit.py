"""A stop must end a charger's limit, also one that the charger is still saving.

The charger takes 2 s to save a profile, and handles each call as it comes. The stop falls in those 2 s. In the control
it comes after them.
"""

import time

from harness import Trace, within

from ..case import Stage, Wrong, need, timed_case, verdict
from .charger import OFFER_W, Charger
from .site import Site


@timed_case
def stop_overtakes_slow_limit(stage: Stage) -> Wrong | None:
    site = Site(stage, [box := Charger(save_s=2)], OFFER_W)
    site.activate(1)
    need(within(20, lambda: box.limits), "no limit")
    time.sleep(3 if stage.control else 0)
    site.cluster.order("emergency-stop")
    limited_s = Trace(lambda: box.is_limited, 35).seconds_with(bool)
    return verdict(limited_s < 2, f"after the stop, the charger is limited for {limited_s:.1f} s")
