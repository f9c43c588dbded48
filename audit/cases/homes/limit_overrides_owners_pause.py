"""An order to draw less must not make a charger draw more than it would have without it.

During an order for half of two chargers' offer, the schedule of one drops to 0 A. The owner of the other has just set
such a schedule. In the control no order is given.
"""

import time

from harness import Trace, within

from ..case import Stage, Wrong, need, timed_case, verdict
from .charger import OFFER_W, Charger, Profile
from .site import Site

PAUSE_S = 75


@timed_case
def limit_overrides_owners_pause(stage: Stage) -> Wrong | None:
    planned = Charger("planned", [Profile(0, [(0, 16, 3), (PAUSE_S, 0, 3)])])
    site = Site(stage, [planned, sudden := Charger("sudden")], 2 * OFFER_W)
    if not stage.control:
        site.activate(0.5)
        need(within(20, lambda: planned.is_limited and sudden.is_limited), "no limit")
    sudden.take(Profile(0, [(0, 0, 3)]))
    if not within(15, lambda: sudden.amps == 0):
        return Wrong(f"15 s after its owner has paused it, a car draws {sudden.power_w:.0f} W")
    time.sleep(max(0, planned.profiles[0].start + PAUSE_S + 0.5 - time.time()))
    most_a = max(Trace(lambda: max(planned.limit()[0], sudden.limit()[0]), 20).values)
    return verdict(most_a == 0, f"in their owners' pause, they allow up to {most_a} A")
