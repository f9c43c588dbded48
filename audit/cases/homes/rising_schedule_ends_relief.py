"""A relieved feeder must stay within its limit when a charger's schedule rises without ever holding its car back.

Three cars of 16 A share a feeder of 25 kW. Each house's own limit goes from 20 A to 25 A, 20 s into the relief.
In the control it stays at 20 A.
"""

import time

from harness import Trace, within

from ..case import Stage, Wrong, need, timed_case, verdict
from .charger import OFFER_W, Charger, Profile
from .site import Site

LIMIT_W = 25_000


@timed_case
def rising_schedule_ends_relief(stage: Stage) -> Wrong | None:
    site = Site(stage, [Charger(f"box{number}") for number in range(3)], 3 * OFFER_W)
    rises = time.monotonic() + 20
    for box in site.boxes:
        box.take(Profile(0, [(0, 20, 3), (21, 20 if stage.control else 25, 3)], "ChargePointMaxProfile"))
    site.limit_feeder(LIMIT_W)
    need(within(15, lambda: site.drawn_w() <= LIMIT_W), "the feeder got no relief")
    time.sleep(max(0, rises - 3 - time.monotonic()))
    drawn = Trace(site.drawn_w, 36)
    over_s = drawn.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    return verdict(over_s <= 2, f"a feeder of {LIMIT_W} W drew up to {max(drawn.values):.0f} W, for {over_s:.1f} s")
