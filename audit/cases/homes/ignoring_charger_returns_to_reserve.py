"""A charger that has been found to ignore limits offers nothing for ten minutes.

One takes profiles and shows them, and its car draws 16 A all the same. After the agent has found that out, its
connection drops once. In the control it stays connected. Another has a profile that overrules the agent's.
"""

import time

from harness import Trace, within

from ..case import Stage, Wrong, need, timed_case, verdict
from .charger import CAR_A, OFFER_W, Charger, Profile, Rate
from .site import Site


@timed_case
def ignoring_charger_returns_to_reserve(stage: Stage) -> Wrong | None:
    class Ignoring(Charger):
        def offer(self) -> Rate:
            return CAR_A, 3

    overruled = Charger("overruled", [Profile(8, [(0, 16, 3)], "TxProfile")])
    site = Site(stage, [box := Ignoring(), overruled])
    need(within(60, lambda: site.reserve("up") >= OFFER_W), "no offer")
    site.activate(1)
    need(site.offers("up", 0, 60), "it is not found out")
    site.activate(0)
    if not stage.control:
        box.do(box.socket.close())
    time.sleep(10)
    most_w = max(Trace(lambda: site.reserve("up"), 25).values)
    return verdict(not most_w, f"within 35 s of being found out, they offer {most_w} W again")
