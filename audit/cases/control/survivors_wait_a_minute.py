"""60 of a region's 100 meters are on an island at 50 Hz, and the grid is at 49.8 Hz. The island goes dark.

Liars beside an outage would look the same, so the other 40 get no command for now. `status` must say why.
In the control the grid is at 50 Hz too, and commands go on.
"""

import time

from harness import within

from ..case import Stage, Wrong, case, verdict
from ..market import region


@case
def survivors_wait_a_minute(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([60, 40])
    for id in range(60, 100):
        fleet.appliances[id].true_mhz = 50_000 if stage.control else 49_800
    time.sleep(4)
    fleet.switch_off(range(60))
    time.sleep(4)
    if any(fleet.orders()):
        return Wrong("40 outvoted meters have started an activation")
    if stage.control:
        return verdict(not region(cluster).get("no_estimate"), "a region with commands is said to have no estimate")
    is_said = within(5, lambda: "OUTVOTED" in cluster.cli("status"))
    return verdict(is_said, f"{fleet.commanded()} devices get commands, and `status` gives no reason")
