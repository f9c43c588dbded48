"""An agent must go on reporting its inverters at an emergency stop.

It has 2,000 batteries, which follow an order. At a stop each saves its state. In the control the order is only set to
0.
"""

import time

from ..case import Stage, Wrong, case_by_name, need, verdict
from .one_agent_serves_a_park import BATTERIES, RATED_W, park


@case_by_name(cores=4)
def stop_blinds_park(stage: Stage) -> Wrong | None:
    home = park(stage)
    home.wait_for_reserve("up", BATTERIES * RATED_W, 90)
    home.activate(0.5)
    time.sleep(15)
    began_ms = int(time.time()) * 1000
    if stage.control:
        home.activate(0)
    else:
        home.cluster.order("emergency-stop")
    time.sleep(20)
    windows = home.cluster.pages("/v1/regions/windows?ids=0&", "windows", began_ms - 5000, began_ms + 15_000)
    before, after = (min(it["coverage"] for it in part) for part in (windows[:25], windows[25:]))
    need(before > 0.97, f"coverage was only {before:.0%} before")
    return verdict(after >= 0.9, f"coverage falls from {before:.1%} to {after:.1%}")
