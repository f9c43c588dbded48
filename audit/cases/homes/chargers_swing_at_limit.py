"""A relieved feeder must stay at 80 to 100% of its limit.

Eight sound chargers of 11 kW share a feeder of 60 kW. Their cars follow a limit after 2 s. They all connect as the
agent starts, so their meters are in step. In the control they connect over 2 s.
"""

import time

from harness import Trace

from ..case import Stage, Wrong, timed_case, verdict
from .charger import OFFER_W, Charger
from .site import Site

LIMIT_W = 60_000


def holds_steady(stage: Stage, boxes: list[Charger]) -> Wrong | None:
    site = Site(stage, boxes, 8 * OFFER_W)
    site.limit_feeder(LIMIT_W)
    time.sleep(30)
    shares = Trace(lambda: site.drawn_w() / LIMIT_W, 60)
    outside_s = shares.seconds_with(lambda it: not 0.8 <= it <= 1)
    evidence = (
        f"30 to 90 s after the limit, the feeder is at {min(shares.values):.0%} to {max(shares.values):.0%} of it"
    )
    return verdict(outside_s < 3, f"{evidence}, and outside 80 to 100% for {outside_s:.0f} s", max(shares.values))


@timed_case
def chargers_swing_at_limit(stage: Stage) -> Wrong | None:
    boxes = [Charger(f"box{number}", react_s=2, late_s=(4 + number / 4) * stage.control) for number in range(8)]
    return holds_steady(stage, boxes)
