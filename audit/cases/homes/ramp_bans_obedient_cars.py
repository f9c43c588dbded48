"""A car that follows each limit within 5 s must not be taken for one that ignores it.

Twelve cars of 32 A follow a limit after 4 s. A dispatch for 90% of their offer ramps up over 40 s, so each limit is
lower than the last. In the control the dispatch has no ramp.
"""

import time
from statistics import mean

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .charger import Charger
from .site import Site

ALL_OFFER_W = 12 * (32 - 6) * 690


@timed_case
def ramp_bans_obedient_cars(stage: Stage) -> Wrong | None:
    boxes = [Charger(f"box{number}", car_a=32, react_s=4, late_s=4 + number / 6) for number in range(12)]
    site, asked_w = Site(stage, boxes, ALL_OFFER_W), 0.9 * ALL_OFFER_W
    ramp = [] if stage.control else ["--ramp-s", "40"]
    site.cluster.order("dispatch", "0", "--mw", f"{asked_w / 1e6:.6f}", "--for-s", "900", *ramp)
    time.sleep(65)
    given_w, barred = 12 * 32 * 690 - mean(Trace(site.drawn_w, 10).values), site.log().count("not kept to it")
    evidence = f"65 s into a dispatch of {asked_w:.0f} W, the cars give {given_w:.0f} W, and {barred} of 12 are barred"
    return verdict(given_w > 0.95 * asked_w and not barred, evidence)
