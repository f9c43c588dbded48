"""A relieved feeder must stay within its limit while a house's load management lowers a limit that holds no car back.

Three cars of 16 A share a feeder of 25 kW. Every 7 s, each house's own limit falls by 1 A, from 32 A to 27 A.
In the control it is set to 32 A each time.
"""

import time

from harness import Trace, within

from ..case import Stage, Wrong, need, timed_case, verdict
from .charger import OFFER_W, Charger, Profile
from .plant import background
from .site import Site

LIMIT_W = 25_000


@timed_case
def lowered_schedule_lifts_limit(stage: Stage) -> Wrong | None:
    site = Site(stage, [Charger(f"box{number}") for number in range(3)], 3 * OFFER_W)
    site.limit_feeder(LIMIT_W)
    need(within(15, lambda: site.drawn_w() <= LIMIT_W), "the feeder got no relief")

    def manage() -> None:
        for amps in range(31, 26, -1):
            for box in site.boxes:
                box.take(Profile(0, [(0, 32 if stage.control else amps, 3)], "ChargePointMaxProfile"))
            time.sleep(7)

    time.sleep(4)
    background(manage)
    drawn = Trace(site.drawn_w, 36)
    over_s = drawn.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    return verdict(over_s <= 2, f"a feeder of {LIMIT_W} W drew up to {max(drawn.values):.0f} W, for {over_s:.1f} s")
