"""Inverters that can only be curtailed have no part in FFR, so their wait must change neither its power nor its marks.

20 quick batteries have 60 kW up, and 30 kW of FFR are sold. Beside them are 20 inverters with no headroom up, which
state a wait of 0.6 s. In the control the inverters state none.
"""

import time

from ..case import Stage, Wrong, timed_case, verdict
from ..market import sell
from .appliances import SOLAR, Waiting, running, usual


@timed_case
def waiting_inverters_inflate_ffr(stage: Stage) -> Wrong | None:
    inverters = [Waiting(-3000, 0, 3000, SOLAR, wait_s=0 if stage.control else 0.5) for _ in range(20)]
    cluster, fleet = running(stage, [40], inverters)
    sell(cluster, "ffr", 0.03)
    time.sleep(7)
    missed = cluster.get("/v1/regions/0")["schedule"]["missed"]
    fleet.set_hz(49.6)
    time.sleep(2)
    given_w = usual(fleet.given_w, 5)
    evidence = f"30000 W of FFR got {given_w:.0f} W, all from quick batteries; missed in calm: {missed}"
    return verdict(abs(given_w / 30_000 - 1) < 0.05 and not missed, evidence)
